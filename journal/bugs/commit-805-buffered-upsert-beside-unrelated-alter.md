# commit-805: a buffered upsert fails after a change of a column that it does not name

**Found by** a model tester of transactions, in a recorded history of upserts beside `ALTER TABLE` on `41c27de6`.

**Symptom.** A transaction upserts `(id, kg)` from `VALUES` with `SET kg = excluded.kg`. Another session widens, renames or drops the column `note`. `COMMIT` fails with 40001,
although `docs/statements.md` lists a conflict only for a column that the transaction names. With `SET kg = excluded.kg + 0`, which is not buffered, it commits.

**Cause.** `BufferedUpsert.planChanges` required the table to have every column of the buffer unchanged, and matched the buffered values by position.

**Fix.** It looks up each column in the buffer, and requires only the assigned columns and those with a value other than NULL to be unchanged. Those include the key.

**Test.** `KnownTransactionBugsTest`, whose three cases failed before the fix.

**Cost.** None.
