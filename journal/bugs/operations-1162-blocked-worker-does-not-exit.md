# operations-1162: a worker with a blocked disk did not exit after SIGTERM

**Found by** a model tester of the operator's tools.

**Symptom.** It still ran 60 s after the signal, with a `drain-timeout` of 2 s.

**Cause.** The shutdown hook wrote the last log records without a timeout. The stop of any other module could block too.

**Fix.** The hook runs the whole stop on another thread, and waits for `drain-timeout` and 15 s. A removed worker has three drains, and gets three times `drain-timeout`.

**Test.** The last step of `BlockedStorageTest.otherWorkersTakeTheBackgroundWorkOfOneWhoseMetadataIsBlocked` failed before the fix.

**Cost.** A stop that is only slow ends like a crash after that time, and can lose the log records in memory.
