# commit-23: a REPEATABLE READ commit failed with XX000 instead of 40001

**Found by** a model tester of the core. Compaction merged the files of a transaction's snapshot, the transaction deleted a row, and another
truncated the table. The commit failed with "wrote 3 rows instead of -1".

**Cause.** `CompactionReversal` counted the rows of a merged file that had left the table as 0.

**Fix.** It writes no copy then, and the catalog rejects the deletion of that file as a conflict.

**Test.** `ModificationFaultTest.repeatableReadConflictsWithARemovalOfTheMergedFile` got XX000 before the fix.
The tester's script passes.

**Cost.** None.
