# security-1622: a new table that was transferred at once missed both `REVOKE` and the new default privileges

**Found by** a model tester of the fix of security-1487.

**Symptom.** During a transaction with `REVOKE ... ON ALL TABLES` and `ALTER DEFAULT PRIVILEGES`, another one created a table and changed its owner. Both committed, and the table kept the grant.

**Cause.** The key `OWNED_RELATIONS` had only the relations that the role still owned.

**Fix.** It also has every relation of the schema with a grant, since the metadata does not record who created one.

**What stays.** With `GRANT` in place of `REVOKE`, a transferred table without any grant lacks the new privilege. A key with all relations of the schema would detect that, but would also fail the transaction beside every table that another role creates, which is no conflict. An exact key needs the creator of each relation in the metadata. Neither was built.
`DefinitionConflictTest.transferredTableCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges` is expected to fail, and did.

**Test.** One case of `DefinitionConflictTest.newRelationCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges`, which was written with the fix. The tester's script showed the bug.

**Cost.** Such a transaction also fails with 40001 if another role's relation in the schema gains its first grant, or loses its last, meanwhile.
