# operations-24: compaction filled a small heap in every round

**Found by** a model tester of the operator's tools.

**Symptom.** On a 400 MiB heap, a merge of 7 MB of arrays ran out of memory in every round, and the files were never merged.

**Cause and fix.** See [operations-23](operations-23-compaction-writes-unreadable-footer.md): a row group now also ends at a tenth of the heap.

**Test.** `RowGroupMemoryTest`, added with operations-25, covers the limit for flat columns. No test covers nested ones.

**Original script.** `compaction_exhausts_heap.py` passes. The tester's other case, imported dictionaries of 100 kB texts, was not rerun.

**Cost.** Small heaps write smaller row groups.
