# runtime-715: the history showed writes as finished although their commit had failed

**Found by** a model tester of load.

**Symptom.** Of 600 inserts whose `COMMIT` failed, 101 stayed `finished`.

**Cause.** The writes were looked up among the worker's last 500 statements, and a transaction also kept only its last 500 ids.

**Fix.** The history keeps the writes that await their commit apart, and a transaction keeps the ids of its last 20 s.

**Test.** `QueryHistoryTest.failedCommitMarksMoreWritesThanTheRecentStatementsHold`. Its first version, which displaced the write by statements of another session, failed on 0.5 but missed the second cause; the original script showed that. The script now exits with 0.
