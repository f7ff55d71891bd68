# commit-2: a column migration turned concurrent values into NULL

**Found by** a model tester of writes. One transaction added a column, copied the old one into it, dropped that and renamed the new
one. Rows that a loader inserted meanwhile, or committed afterwards, had NULL.

**Cause.** `DROP COLUMN` did not depend on the rows that its transaction had read, and an append did not depend on its columns.

**Fix.** A transaction that reads a table, and renames it or its schema or renames or drops a column, is a migration
(`RemovalChecks`). It verifies the table's rows and columns as of its first read, so an earlier append makes the migration fail, not the
loader. It also increments the table's `TABLE_MIGRATION_COUNT`. An append that began before then fails if that count has changed and the
table or one of its written columns has lost its name. That covers a migration to another column name. A column that is NULL
in all appended rows does not count as written. See [commit-1](commit-1-verified-definitions.md).

**Tests.** The kinds `MIGRATE_COLUMN` and `MIGRATE_TO_OTHER_NAME` of `TransactionPairTest`, and
`DefinitionConflictTest.migrationFailsAfterAnAppendBetweenItsStatements`, failed before the fix.
`column_migration_erases_concurrent_values.py` passes.

`UndoTest` kept an INSERT open while its column `note` was dropped and added again. That now fails by design, so it inserts NULL there.

**Cost.** Promise T5, that appends never conflict with ALTER TABLE, is weaker: an append fails with 40001 after a migration of a column
that it writes, or if the column's name denotes a new column. A migration fails under continuous appends, so pause the loaders for it. A
migration that is split into several transactions is not protected.
