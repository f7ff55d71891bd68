# runtime-31: the charges of a transaction are incomplete, and outlast its failure (open)

**Found by** a model tester of the fix of [runtime-27](bug-runtime-27-uncommitted-changes-fill-heap.md).

**Symptom.** On a heap of 400 MB, 43,000 `DROP PARTITION`s that match nothing, with values of 8,000 bytes, filled the heap with a charge of 0. So did 10,000 files with such
partition keys, at 2.9 MiB. Column bounds and savepoints are not charged either. A transaction that has failed keeps its charge until it is rolled back, so other large transactions get 53200 meanwhile.

**Cause.** `ChangeSizes` counts 300 bytes per file, and only the changes that will be committed. `Transaction.markFailed` keeps them, also without a savepoint.

**Not attempted.**

**Tests.** `skippedChangesAreCharged` and `abortedTransactionHoldsNoQuota` of `StatementLimitsTest`, which are expected to fail.
