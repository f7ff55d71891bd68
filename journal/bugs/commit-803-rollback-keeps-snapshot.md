# commit-803: `ROLLBACK TO` left a `READ COMMITTED` transaction on a fixed snapshot

**Found by** a model tester of histories.

**Symptom.** After `SAVEPOINT`, a change to `REPEATABLE READ`, a query and `ROLLBACK TO`, later statements missed acknowledged writes.

**Cause.** The rollback restored the level, and kept the snapshot.

**Fix.** As in PostgreSQL, the level cannot change while a savepoint exists. The statement fails with 25001.

**Test.** `OpenTransactionTest.isolationLevelCannotChangeWithinASavepoint`, which failed before the fix.

**Cost.** None.
