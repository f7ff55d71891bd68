# lake-1463: four silent buckets could hold all connections to S3

**Found by** a model tester of clients and connectors, as a lead from [lake-826](lake-826-silent-store-stalls-other-external-tables.md).

**Symptom.** With 256 requests outstanding, a further one to a healthy store waited 10 s for a connection, and failed. That was shown on the client alone, not on a cluster.

**Cause.** Each bucket may run 64 downloads, but all shared a pool of 256 connections.

**Fix.** The pool has no limit. The download queue of each bucket and the threads of each refresh bound the requests.

**Cost.** A worker may hold about 80 connections per bucket that it reads, with the repeated slow requests.

**Test.** `ExternalCopyTest.heldConnectionsOfFiveBucketsLeaveOneForAnotherRequest`, which failed before.
