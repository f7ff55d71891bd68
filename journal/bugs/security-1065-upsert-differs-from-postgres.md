# security-1065: an upsert applied two policies to other rows than PostgreSQL

**Found by** a model tester of access control, by comparison with PostgreSQL 15.

**Symptom.** A proposed row that the `SELECT` policies exclude failed with 42501 only if its key was new. `DO UPDATE ... WHERE` failed for a row that it skips and the role may not update.

**Cause.** The first check followed the join with the table, and the second preceded `WHERE`.

**Fix.** The `SELECT` policies check each proposed row before the join, and the `UPDATE` policies only the rows that `WHERE` selects. A conflicting row that the role cannot see still fails before `WHERE`, unlike in PostgreSQL, so that no expression reads it.

**Cost.** An upsert with a conflict target now also fails if such a proposed row conflicts.

**Test.** `logic/access/upserts.slt`, which also runs on PostgreSQL. Both cases failed before the fix.
