# security-1622: a new table that was transferred at once missed both `REVOKE` and the new default privileges

**Found by** a model tester of the fix of security-1487.

**Symptom.** During a transaction with `REVOKE ... ON ALL TABLES` and `ALTER DEFAULT PRIVILEGES`, another one created a table and changed its owner. Both committed, and the table kept the grant.

**Cause.** The key `OWNED_RELATIONS` had only the relations that the role still owned.

**Fix.** It also has every relation of the schema with a grant, since the metadata does not record who created one.

**What stays.** With `GRANT` in place of `REVOKE`, a transferred table without any grant lacks the new privilege.

**Test.** One case of `DefinitionConflictTest.newRelationCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges`, which was written with the fix. The tester's script showed the bug.

**Cost.** Such a transaction also fails with 40001 if another role's relation in the schema gains its first grant, or loses its last, meanwhile.
