# security-1487: a new table missed both `REVOKE ... ON ALL TABLES` and the new default privileges

**Found by** `TransactionPairTest`, which then left that pair out. It was listed as a limit, since PostgreSQL does the same.

**Symptom.** One transaction revoked a default privilege, and the same privilege on all tables of a schema. A table that another session created before its commit kept the grant. With `GRANT`, the table lacked it.

**Cause.** The creation used the committed defaults, and the `REVOKE` the tables of its snapshot. Nothing verified that list.

**Fix.** A transaction with both statements verifies the key `OWNED_RELATIONS`: the relations in that schema of the role whose defaults it changes. Either statement alone has a serial order, before the creation or after it, and verifies nothing new.
The key of `DROP SCHEMA` was not used, since it omits views and counts the tables of all owners. It needs feature level 7.

**Tests.** `TransactionPairTest` has no exception any more. `DefinitionConflictTest.newRelationCannotMissBothAGrantOnAllTablesAndNewDefaultPrivileges` has two conflicts, which failed without the key, and five schedules that must commit.

**Cost.** Such a transaction fails with 40001 if that role gains or loses a relation in the schema meanwhile. That includes a transaction whose two statements name different privileges or grantees. Each verification passes over all relations.
