# operations-22: a log of dbed90a with an array partition key replayed to other deltas

**Found by** a model tester of upgrades.

**Symptom.** After the upgrade the workers logged a fork and replaced their metadata with a copy. No row was lost. Replicas of which only some had a
snapshot kept different chain hashes, and the copy repeated after a failover.

**Cause.** The catalog sketches the partition key while it applies an entry. 6b86ebf8 changed the hash of arrays, also for entries of version 1.

**Fix.** Restoring the old hash alone would fork a cluster that 6b86ebf8 has already replayed and continued. So `CatalogStore` replays entries of version 1
with both hashes, and the first later entry decides. This release marks its entries with `keeps_initial_hashes`. An entry without the mark is one of 6b86ebf8,
and the replica goes on from the state with the new hash. The choice depends only on the log, so all replicas make it alike.

**What stays.** Replicas that have diverged under 6b86ebf8 keep their states.

**Test.** `ReleasedDataTest.theLogOfATableWithAnArrayPartitionKeyReplaysAsBefore`. The log of dbed90a failed before the fix. The same log after 6b86ebf8 has
continued it fails if the old hash is always kept. The tester's script passes, with three replicas and six failovers.

**Cost.** An optional field of two bytes in each log entry. Entries of version 1 are applied twice, and no snapshot is taken among them.
