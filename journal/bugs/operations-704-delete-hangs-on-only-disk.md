# operations-704: a `DELETE` on an only, blocked disk ignored `statement_timeout`

**Found by** a model tester of the operator's tools.

**Symptom.** The statement never ended, and kept its locks.

**Cause.** The session's thread waited for the write of the deletion vector with a watch that never fires for an only disk, and without a check for cancellation.

**Fix.** `DeletionVectorWriter` starts that write on the threads for short writes, and watches it like a data file. The session waits for the result as for any other.

**Cost.** None.

**Test.** `BlockedStorageTest.statementsDoNotWaitForAnOnlyDisk`. Before the fix that test ended at an earlier step, so only the tester's script showed this part failing.
