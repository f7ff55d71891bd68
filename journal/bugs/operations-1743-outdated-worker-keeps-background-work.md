# operations-1743: a worker of 0.5 in a cluster at level 7 kept its background work

**Found by** a model tester of the operator's tools.

**Symptom.** A new worker from an old image, or one that was removed during the upgrade and booted again, stayed `alive` without current metadata. `CREATE ROLLUP` waited 60 s, and retention skipped 3 of 16 tables. No result was wrong.

**Cause.** Such a worker refuses the metadata, and its release does not report that it [cannot commit](operations-1202-cut-off-worker-stops-repair.md).

**Fix.** A replica report states its sender's feature level, and one without counts as level 6. A worker below the cluster's level counts as cut off, and is not asked for the state of rollups and indexes.

**Left.** No node raises an alert for it, and the removed one answers `/health` with 200.

**Test.** `ReplicaReportsTest.aWorkerThatCannotApplyTheMetadataOwnsNoBackgroundWork` failed before the fix. The wait of `CREATE ROLLUP` has no test. Both variants of the original script passed in one run each, with 0.3 and 0.4 s for that statement.

**Cost.** One field of the replica report, which 0.5 ignores.
