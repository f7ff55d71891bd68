# security-1622: a new table that was transferred at once missed both `REVOKE` and the new default privileges

**Found by** a model tester of the fix of security-1487.

**Symptom.** During a transaction with `REVOKE ... ON ALL TABLES` and `ALTER DEFAULT PRIVILEGES`, another one created a table and changed its owner. Both committed, and the table kept the grant.

**Cause.** The key `OWNED_RELATIONS` had only the relations that the role still owned.

**Fix.** It first gained every relation of the schema with a grant. With `GRANT` in place of `REVOKE`, a transferred table without any grant still lacked the new privilege.
The key therefore also has a count of the role's transfers in that schema (`TransferCounts`, cluster extension 25, from feature level 7). `SET SCHEMA` increments the new schema's count of each role that has one in the previous schema.

| Option | Why not |
|---|---|
| All relations of the schema | Fails the transaction beside every table that another role creates |
| One count per role | Fails concurrent transactions that each set up a schema of their own |
| The first owner as an extension of the relation | Changes the verified definition of a view, and `CREATE OR REPLACE VIEW` discards it |

**Tests.** One case of `DefinitionConflictTest.newRelationCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges`, which was written with the first fix. The tester's script showed the bug.
`transferredTableCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges` has three conflicts, which failed without the counts, and three schedules that must commit.

**Cost.** Such a transaction also fails with 40001 if, meanwhile, another role's relation in the schema gains its first grant or loses its last, the role loses an older relation there, or a relation arrives from a schema where the role has lost one.
The metadata has about 10 bytes for each schema and role with a transfer, and each transfer encodes them all.
