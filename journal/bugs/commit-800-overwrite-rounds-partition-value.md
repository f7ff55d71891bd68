# commit-800: `INSERT OVERWRITE` rounds the value of `PARTITION` (open)

**Found by** a model tester of transactions, by reading the code, in `41c27de6`.

**Symptom.** With a key of type `numeric(4,1)`, `INSERT OVERWRITE fees PARTITION (rate = 0.25) SELECT amount FROM fees WHERE rate = 0.25` reports 0 rows
and empties the partition 0.3. On an integer key, `k = 1.5` replaces the partition 2. `DROP PARTITION` refuses 0.25 with 22023.

**Cause.** `InsertAnalyzer.bindPartitionValue` and `InsertCommand.evaluatePartitionValues` apply the assignment cast. Only `PartitionDrops` checks that the cast keeps the value.

**Untried fix.** Apply that check to the `PARTITION` values of an overwrite.

**Test.** `KnownTransactionBugsTest`, which is expected to fail.
