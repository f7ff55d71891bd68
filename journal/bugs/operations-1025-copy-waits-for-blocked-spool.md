# operations-1025: `COPY` read its spool outside the watchdog

**Found by** a model reader of the fixes of 0.6. It was reproduced only by its test.

**Symptom.** A read of the input spool, and the reads and writes of a wide Parquet file's spool, waited for as long as the disk blocked.

**Cause.** They made the file call on their own thread.

**Fix.** They use the spool's threads, and fail once the disk counts as blocked.

A first version changed `SpoolFile.readBytes` and `writeBytes` themselves, and failed `SlowFileCallTest`, which needs the direct calls.

**Test.** `InputSpoolTest.readFailsOnceTheDiskCountsAsBlocked`, which failed before the fix. It marks the disk as blocked, and blocks no real call.

**Cost.** One change of threads per 128 KiB of input, and per extent of a wide file. It was not measured.
