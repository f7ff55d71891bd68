# catalog-23: a blocked disk on half of the witnesses stopped all reads

**Found by** a model tester of the fix of [catalog-4](catalog-4-query-sees-lost-commit.md), which caused it.

**Symptom.** `fsync` blocked on one of two workers, or three of five. After one write, every read on the healthy workers failed with 57P03, and no node had an alert.

**Cause.** The write could not become stable. Queries used the leader's last stable state only if witnesses were unresponsive, and these kept reporting.

**Fix.** The leader also offers that state when no pending commit has become stable for 3 s, whatever the reason. A worker whose append or `fsync` has taken 5 s reports
its storage as failed and raises an alert, so the catalog names it, or replaces it as a witness.

**Test.** `LostWitnessesTest.witnessWithABlockedDiskStopsWritesButNoReads`, which failed before the fix.

**Original script.** `blocked_witness_disk_stops_all_reads.py` exits with 0 for `1-of-2` and `3-of-5`.

**Cost.** A witness whose disk is merely that slow is replaced too.
