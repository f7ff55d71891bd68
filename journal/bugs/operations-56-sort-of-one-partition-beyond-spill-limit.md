# operations-56: a background sort of one partition beyond `spill-limit` failed in every round

**Found by** a model tester of the fix of runtime-26. `6b86ebf` has the defect too.

**Symptom.** With `spill-limit=100m`, `ALTER TABLE t SORT BY (hash)` on an unpartitioned table of 6 million rows in 47 files sorted no file: 22 rounds in 70 s
ran out of spill space. No row changed.

**Cause.** `Compactor.runMerge` halved a failed merge only if it had several partitions.

**Fix.** After a sort of one partition has run out of space, the planner puts its files into groups of half as many, from the next round on.
Halving within the round was rejected: the same error means a full disk, or a query that needs the spill space, and each would have been tried down to single files at once.

**Tests.** `SortedTableTest.partitionLargerThanTheSpillLimitIsSortedInSeveralMerges`, which was marked as expected to fail, and
`AlterTrafficTest.partitionThatExceedsTheSpillLimitIsSortedInSmallerGroups`, which checks that each file is rewritten once and that small results are merged later. Both failed without the fix.
The former now has the default timeout of a wait, instead of the 15 s that kept an expected failure short.

**Original script.** `sort_of_one_partition_is_never_split.py` passes (one run).

**Cost.** Each halving takes one `compaction-delay`, and the ranges of different groups overlap. One file is never split, so `spill-limit` and memory together must hold its rows.
