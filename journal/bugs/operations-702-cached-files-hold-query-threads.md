# operations-702: cached files on a blocked disk occupied all query threads

**Found by** a model tester of the operator's tools.

**Symptom.** Joins that read a cached copy of a small table stopped every query of that worker, while `/health` was 200.

**Cause.** The cache opened its copies with a blocking reader, unlike replicas.

**Fix.** Scans open a copy like a replica, through the queue of its disk. Compaction keeps the blocking reader.

**Cost.** Not measured.

**Test.** `BlockedStorageTest.statementsDoNotWaitForAnOnlyDisk`, whose join timed out before the fix.
