# security-1441: `MERGE` and an upsert evaluated their assignments before the `UPDATE` policies

**Found by** a model tester of access control, by comparison with PostgreSQL 15.

**Symptom.** `DO UPDATE SET tenant = 1 / t.tenant` on a visible row that the role may not update failed with 22012, and in PostgreSQL with 42501. `MERGE` did the same. Nothing leaked, since the `SELECT` policies are checked first.

**Cause.** The checks of the old and the new row both followed the projection of the new values.

**Fix.** `TargetAccess.checkTargetRows` checks the old row as soon as its action is chosen.

**Cost.** None.

**Test.** `logic/access/upserts.slt`, which also runs on PostgreSQL. An upsert and a `MERGE` of that form gave 22012 on a cluster without the fix; the file itself never ran without it.
