# rollup-1562: `CREATE INDEX` waited 60 s for a worker that was cut off from the catalog

**Found by** a model tester of the fixes of [rollup-1026](rollup-1026-create-index-waits-for-blocked-disk.md) and [operations-1202](operations-1202-cut-off-worker-stops-repair.md).

**Symptom.** `CREATE INDEX` and `CREATE ROLLUP` on 1,000 rows each took 60 s through a healthy worker.

**Cause.** The other worker answered with its old metadata version, and nothing made it fetch the commit.

**Fix.** The request names the awaited version. A worker that lacks it and does not reach the catalog refuses, and so counts as one that does not answer.
Refusing every request without a catalog was rejected: `system.rollups` would show only one worker during an outage.

That passed its test, and the tester's script still took 60 s. `GuardedMetadataService` did not forward `isCatalogReachable`, so every caller in the coordinator got the default, true.
It does now. The hand-over of the system logs had a check of it that therefore never applied. That check is removed, so a stopping worker still asks its peers until the timeout.

**Cost.** One field of the request, which 0.5 ignores. The statement may return before that worker has built its part.

**Test.** `DerivedDataServiceTest`, whose last case failed before, as did `GuardedMetadataServiceTest`.
