# operations-1161: a worker with a blocked disk kept its scheduled work

**Found by** a model tester of the operator's tools.

**Symptom.** Its external tables were not refreshed, its tables kept expired rows, and no audit record was loaded during its turn of five minutes.

**Cause.** The owners were chosen among all available workers.

**Fix.** Compaction, file bounds, retention, refreshes and the loading of logs choose them from the view of [repair](operations-1160-blocked-worker-stops-repair.md). If no worker is available in that, they use the whole view.

**Test.** `BlockedStorageTest.otherWorkersTakeTheBackgroundWorkOfOneWhoseMetadataIsBlocked` checks retention. Before the fix it ended at its step for repair.

**Cost.** While a disk has failed during an upgrade, workers of 0.5 choose other owners, so some work is done twice or waits.
