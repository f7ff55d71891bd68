# commit-705: `nyala load --upsert` followed a concurrent rename

**Found by** two model testers, of live tables and of clients.

**Symptom.** During the upload, a column was renamed and its name added again, or another table took the table's name. The load stored its values there, and exited with 0.

**Cause.** The loader stages its rows in a temporary table, and runs under `READ COMMITTED` to see concurrent rows. Its final `INSERT` resolved the names again.

**Fix.** A transaction records the tables that it has named in `CREATE TABLE ... LIKE`. When it writes rows to a table that has since taken such a name, or in which a name now denotes another column, it fails with 40001. The commit verifies what that statement resolved, so no race remains. Loaders of release 0.5 get the fix too.

| Option | Why not |
|---|---|
| The loader compares ids before and after its `INSERT` | It leaves a race until the commit |
| The commit verifies the whole definition that `LIKE` read | `ADD COLUMN` would fail the load, and so would any change of a table that is only a template |

**Test.** `LiveTableOptionTest.stagedRowsDoNotFollowAName`, of which four cases failed before the fix.

**Cost.** None.
