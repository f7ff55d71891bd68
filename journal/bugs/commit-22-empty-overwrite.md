# commit-22: an overwrite without rows erased concurrent rows

**Found by** a model tester of clients. An autocommit `INSERT OVERWRITE ... PARTITION` whose source was empty erased a row that was
acknowledged while it ran.

**Cause.** It became a `DropPartitions`, and a transaction of one such statement takes effect at its commit without a check. The same
held for `ALTER TABLE ... DROP PARTITION ..., IMPORT FILES ...`.

**Fix.** That exemption applies only if the statement is not one that adds rows.

**Test.** `DefinitionConflictTest.autocommitOverwriteDoesNotEraseNewRows` failed before the fix. `empty_overwrite_erases_concurrent_rows.py`
passes. The statement with an import has no test of its own.

**Cost.** None: it fails with 40001, as documented.
