# load-4: an import omitted a worker that could not read the path

**Found by** a model tester of disk faults.

**Symptom.** The import succeeded with 2,000 of 3,000 rows.

**Cause.** `Files.exists` returns false after any error.

**Fix.** `FileLookups` takes only `NoSuchFileException` for absence. It replaces `Files.exists` and `Files.isDirectory` in
imports, the markers of table formats, the recovery markers, the seed, the cluster id, secrets, certificates and backups. Caches
that are computed again keep the lenient call, and so does the lookup of `root.crt`, as in libpq.

**Test.** `ImportFilesTest.failsIfAWorkerCannotLookUpThePath` failed before the fix. The original script passes.
So does its variant with EIO.

**Cost.** None.
