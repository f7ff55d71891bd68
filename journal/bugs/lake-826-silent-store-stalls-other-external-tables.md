# lake-826: a silent store delays the external tables of all other locations

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** While an S3 store accepts connections but does not answer, a few queries on it take all 64 downloads of a worker for 12 s at a time. Uncached reads of
external tables in other stores and in directories wait that long.

**Cause.** All locations share one queue, and a download keeps its permit through both timeouts of 6 s, also after its query was cancelled. With a
paused MinIO, a scan of a local tree took 11.3 and 12.4 s instead of 0.1 s.

**Fix.** Each bucket has a queue of its own, and so have the directories. A large footer is downloaded before it takes memory from the shared budget.

**Test.** `ExternalCopyTest#silentStoreDoesNotBlockOtherLocations`.

**Cost.** A worker may run 64 downloads per bucket. [lake-1463](lake-1463-silent-buckets-hold-all-connections.md) removed the limit that all buckets shared.
