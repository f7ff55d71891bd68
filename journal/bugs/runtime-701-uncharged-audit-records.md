# runtime-701: a transaction's audit records counted against no quota

**Found by** a model tester of access control.

**Symptom.** Three sessions that repeated a long `GRANT` in a transaction filled a heap of 400 MB.

**Cause.** `PendingChanges` keeps the records, and only its changes were charged.

**Fix.** The records count toward the quota `transactions`, and a rollback to a savepoint frees them.

**Test.** The case "audit records" of `StatementLimitsTest.transactionStateIsChargedUntilItsRollback`, which fails on 0.5. The original script gets the error of the quota.
