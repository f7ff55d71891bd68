# commit-30: SELECT 1 failed with 40001 after compaction

**Found by** a model tester of histories, as an untried lead, and reproduced while fixing commit-23. A REPEATABLE READ transaction had deleted a
row of a file that compaction had merged.

**Cause.** A query without tables applied the transaction's changes to the current snapshot, which lacks that file.

**Fix.** It uses the transaction's snapshot.

**Test.** The `SELECT 1` of `ModificationFaultTest.repeatableReadConflictsWithARemovalOfTheMergedFile` failed before the fix. There is no script.

**Cost.** None.
