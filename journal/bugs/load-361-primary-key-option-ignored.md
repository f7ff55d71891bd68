# load-361: `--primary-key` was ignored if the table existed

It came with primary keys, and was in no release.

**Symptom.** `nyala load --primary-key id,day --upsert` into a table with the key `(id)` overwrote the rows of other days. Without `--upsert`,
it added duplicates to a table without a key.

**Fix.** The load compares the option with the table's key, in its transaction, and fails with 42P10 if they differ.

**Test.** `LiveTableOptionTest.loadRefusesAPrimaryKeyThatTheTableLacks` failed before the fix.
