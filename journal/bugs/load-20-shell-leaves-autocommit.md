# load-20: the shell left autocommit after a failed commit

**Found by** a model tester of the clients.

**Symptom.** After a write that starts with `WITH` had failed at its commit, later statements printed OK, and quitting discarded
them.

**Cause.** The shell streams such statements in a transaction, and committed by turning autocommit on. If that fails, the driver
leaves it off.

**Fix.** The shell commits first, and prints OK after that.

**Test.** `SqlShellTest.theInteractiveShellCommitsAgainAfterAFailedCommit` failed before the fix.
The original script passes.

**Cost.** None.
