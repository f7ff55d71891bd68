# operations-22: a log of dbed90a with an array partition key replays to other deltas (open)

**Found by** a model tester of upgrades.

**Symptom.** After the upgrade the workers log a fork and replace their metadata with a copy. No row is lost. Replicas of which only some have a
snapshot keep different chain hashes, and the copy repeats after a failover.

**Cause.** The catalog sketches the partition key while it applies an entry. 6b86ebf8 changed the hash of arrays, also for entries of feature level 1.

**Why it is open.** Restoring the old hash for those entries would cause the same fork in a cluster that 6b86ebf8 has already replayed, now between the
two releases of a rolling upgrade. A fix needs replicas that compare their chain hashes, and take the leader's state if they differ.

**Test.** `ReleasedDataTest.theLogOfATableWithAnArrayPartitionKeyReplaysAsBefore`, expected to fail.
