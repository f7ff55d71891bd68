# commit-714: `VACUUM FULL` always failed under `REPEATABLE READ`

**Found by** a model tester of live tables.

**Symptom.** With that default isolation level, each attempt failed with 40001, also in a lone session.

**Cause.** After locking the table, the statement always asked for a new snapshot.

**Fix.** It keeps the transaction's snapshot if the table has the same files with deleted rows in both.

**Test.** `LiveTableOptionTest.vacuumFullUnderRepeatableReadFailsOnlyAfterAConcurrentChange`, which failed before the fix.

**Cost.** None.
