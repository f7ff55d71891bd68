# security-705: `COPY FROM` ignored a new policy or a column `REVOKE` under `REPEATABLE READ`

**Found by** a model tester of access control.

**Symptom.** A transaction with an earlier snapshot committed rows by `COPY` that an `INSERT` could not. `SHOW PARTITIONS` and `system.partitions` answered too.

**Cause.** Only the analyzer asked `RevocationCheck`. Commands that check privileges through `CatalogView` saw only the pinned snapshot.

**Fix.** Each statement's `CatalogView` has the same `RevocationCheck`, and `checkColumnPrivilege` applies it, which also covers `LOCK`, `TRUNCATE` and `INSERT OVERWRITE`. System tables omit such a table.

**Cost.** None.

**Test.** `AccessPathTest.repeatableRead...`, two tests.
