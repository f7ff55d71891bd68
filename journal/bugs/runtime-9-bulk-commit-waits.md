# runtime-9: one paused subscriber delayed a bulk commit by 4 s

**Found by** a model tester of large clusters.

**Symptom.** A worker that was neither a witness nor the coordinator was paused. A commit of 1,500 partitions took 4.1 s instead of 0.2 to 0.5 s.

**Cause.** The manifests of a bulk commit are distributed first, and the commit waited for every transfer.

**Fix.** Once every transfer has started and at least half have succeeded, the rest get as long again, and at least 100 ms. A late worker fetches the manifests when the delta arrives,
as it already did after a failed transfer. Three paused workers that happen to get the catalog's three first transfers still cost the 4 s.

**Test.** `BulkCommitSimulationTest`, which failed before the fix.

**Original script.** `bulk_commit_waits_for_one_subscriber.py` exits with 0.

**Cost.** None was measured.
