# commit-803: `ROLLBACK TO` leaves `READ COMMITTED` on a fixed snapshot (open)

**Found by** a model tester of transactions, by reading the code, in `41c27de6`.

**Symptom.** After `BEGIN; SAVEPOINT s; SET TRANSACTION ISOLATION LEVEL REPEATABLE READ`, a query and `ROLLBACK TO s`, the level is `read committed`, but later
statements miss acknowledged writes.

**Cause.** `SettingStatements.changeSetting` refuses a new level only after a query. `Transaction.rollbackToSavepoint` restores the setting and keeps `pinnedSnapshot`.

**Untried fix.** Refuse a new level with 25001 while a savepoint exists, as PostgreSQL does.

**Test.** `KnownTransactionBugsTest`, which is expected to fail.
