# operations-12: a rolling restart failed an open write on another coordinator

**Found by** a model tester of the operator's tools.

**Symptom.** A transaction wrote while one of three workers restarted, and committed while the next one did. It failed with 40001.

**Cause.** The file had two holders, and never got a third.

**Fix.** At the commit, a file with fewer than three holders, of which one is stopping or down, is copied to a further worker.

**Test.** `CommitGuardTest.aFileThatWasWrittenDuringOneRestartCommitsDuringTheNext`.

**Original script.** `rolling_restart_fails_commit.py` passes. The test failed without the fix.

**Cost.** That commit waits for the copy, for at most a third of its timeout, and otherwise fails as before.
