# commit-708: an upsert with a volatile constant stores duplicate keys

**Found by** a model tester of live tables.

**Symptom.** `PARTITION (bucket = floor(random() * 10))`, or a source `AS OF clock_timestamp()`, gave two rows one key.

**Cause.** The source is analyzed once to lock its partitions and once to write. Each analysis folded the call into another literal, so the search for conflicts covered other partitions.

**Fix.** `VolatileValues` gives all analyses of a statement one value per site, that is per view, position and occurrence. See [security-701](security-701-listing-runs-functions.md).

**Test.** `DefinitionEffectTest.upsertUsesOneValueOfAVolatilePartition` and `onlyAnExecutionRunsACall`.
