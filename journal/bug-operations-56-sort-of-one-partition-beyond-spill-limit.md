# operations-56: a background sort of one partition beyond `spill-limit` fails in every round

**Found by** a model tester of the fix of runtime-26. `6b86ebf` has the defect too.

**Symptom.** With `spill-limit=100m`, `ALTER TABLE t SORT BY (hash)` on an unpartitioned table of 6 million rows in 47 files sorted no file: 22 rounds in 70 s
ran out of spill space. No row changes. With `400m`, all files are sorted.

**Cause.** `Compactor.runMerge` halves a failed merge only if it has more than one group. The files of one group are never split.

**Fix.** Not attempted.

**Test.** `SortedTableTest.partitionLargerThanTheSpillLimitIsSortedInSeveralMerges`, a `@KnownBug`. It fails at its stated assertion, after its control with a quarter of the rows has passed.
