# security-712: run time reveals the bounds of hidden rows (open)

**Found by** a model reviewer, from [security-470](security-470-unreadable-file-reveals-bounds.md) and [the design of pruning below a barrier](../barrier-pruning.md).

**Symptom.** The conditions of a view's reader skip a file by its bounds, which hidden rows may set. The statement is faster once a guess passes such a bound.

**Not yet tried.** `ViewBarriers.choosePruning` can let a reader's conditions prune only where the view admits whole files, as with a filter on the partition key. That also closes security-470.
A lookup through any other policy would then scan the table: 190 ms against 29 in the figures of that entry.

**Test.** `AccessPathTest.workOfAStatementDoesNotDependOnTheBoundsOfHiddenRows` compares the scanned bytes, 12,640 and 0, and is expected to fail. The times themselves have not been measured.
