# commit-805: a buffered upsert fails after a change of a column that it does not name (open)

**Found by** a model tester of transactions, in a recorded history of upserts beside `ALTER TABLE` on `41c27de6`.

**Symptom.** A transaction upserts `(id, kg)` from `VALUES` with `SET kg = excluded.kg`. Another session widens, renames or drops the column `note`. `COMMIT` fails with 40001,
although `docs/statements.md` lists a conflict only for a column that the transaction names. With `SET kg = excluded.kg + 0`, which is not buffered, it commits.

**Cause.** `BufferedUpsert.planChanges` requires the table to have every column of the buffer unchanged, and matches the buffered values by position.

**Untried fix.** Match the buffered columns by id, and require only the key, the assigned columns and those with a value other than NULL to be unchanged.

**Test.** `KnownTransactionBugsTest`, which is expected to fail.
