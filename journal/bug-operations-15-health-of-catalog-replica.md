# operations-15: `/health` was 200 on nodes that could not do their work

**Found by** the check on separate machines, and a model tester of disk faults.

**Symptom.** A restarted catalog replica answered 200 at metadata version 9 while the cluster was past 397.

**Cause.** A follower counted as serving from its first applied entry.

**Fix.** It answers 200 once it has applied the entry with which it caught up with a serving leader.

**Test.** `OperatorMistakeTest.aRestartedCatalogReplicaIsHealthyOnlyOnceItHasAppliedTheLog`.

**Original script.** There is none. The test failed without the fix.

**Cost.** While a cluster waits after a restart, or has never had a worker, its followers answer 503.

**Open.** A worker whose disk returns only errors stays `serving`, and keeps its replica sets. `OpenStorageBugsTest` shows it.
