# security-707: an upsert stored rows that the `SELECT` policies exclude

**Found by** a model tester of access control.

**Symptom.** `ON CONFLICT (id)` without `RETURNING` stored a row that its role could not see. PostgreSQL 15 fails with 42501.

**Cause.** The conflict target did not count as a read of the table, and an inserted row was checked only with `RETURNING`.

**Fix.** The target reads the key, and an upsert that reads checks its inserted rows too. [security-1065](security-1065-upsert-differs-from-postgres.md) added the proposed rows that conflict.

**Cost.** None.

**Test.** `AccessPathTest.upsertWithAConflictTargetAppliesTheSelectPolicies`.
