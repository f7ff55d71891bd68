# commit-6: a DROP PARTITION that matched nothing had no conflict check

**Found by** a model tester of writes. Two reloads of a partition that did not exist yet both committed, and every row was there twice.

**Cause.** The statement added no change, and so no verification.

**Fix.** `Transaction.skipChange` adds the checks of the change without the change. `SHOW PARTITIONS` counts as a read of the table.
A table that the transaction has restored is covered by the verification of its drop.

**Tests.** `RELOAD_PARTITION` in `TransactionPairTest`, and both cases of
`DefinitionConflictTest.unmatchedDropPartitionFailsIfTheTransactionHasSeenThePartition`, failed before the fix.
`unmatched_drop_partition_duplicates_rows.py` passes.

**Cost.** The second reload fails with 40001.
