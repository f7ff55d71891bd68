# commit-16: a lack of memory after a commit was reported as a definite failure

**Found by** a model tester, by reading. 4,500 inserts did not show it. A model developer later threw the error with a debugger in an unchanged worker, once its commit had returned.
6b86ebf8 reported 53200 for an `INSERT` whose row was stored, and the fixed build 40003.

**Cause.** An `OutOfMemoryError` between sending a commit and writing its command tag became 53200, which says that nothing was changed.

**Fix.** From the commit of a write until the next statement, the session reports a lack of heap, a stack overflow and an unexpected exception
as 40003 (`Session.qualifyError`). Such an error also ends the transaction.

**Test.** `SessionVisibilityTest.lackOfMemoryDuringACommitLeavesItsOutcomeUnknown`, with an injected error. It fails when
`Session` no longer records that a commit is under way. `QueryProtocolTest` fails when the protocol no longer asks the session.

**Cost.** Such an error just before the commit is sent is 40003 too.
