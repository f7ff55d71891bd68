# operations-25: compaction of a wide table still exhausted the heap

**Found by** a model tester of the fix of operations-24.

**Symptom.** With 2,000 struct fields and a 500 MiB heap, a merge of 20 small files ran out of memory in every round, and delayed other queries by seconds.

**Cause.** The limit on a row group counted only sealed pages. Each column's open page holds up to 16,384 rows.

**Fix.** The open pages count too.

**Test.** `RowGroupMemoryTest`, which failed before the fix.

**Original script.** `compaction_of_wide_table_exhausts_heap.py` exits with 0, in one run.

**Cost.** Such tables get row groups of as few as 4,096 rows. One batch of all columns must still fit into the heap.
