# answer-926: a regclass literal silently names a dropped table

**Found by** a model tester of the fixes to stored definitions.

**Symptom.** After `DROP TABLE t; CREATE TABLE t`, a view or a `RETURN` body with `pg_relation_size('t')` gave NULL, and a dump had the former OID.

**Cause.** A definition records the OID, and nothing tracks it as a dependency.

**Fix.** The analysis fails with 42P01 and names the literal, so a dump fails too. `UNDROP TABLE` repairs it.

**Rejected.** Resolving the name again would let a reader's search path capture it. Refusing the `DROP`, as PostgreSQL does, would stop jobs that 0.5 ran.

[answer-1100](answer-1100-dropped-object-in-array-literal.md) covers arrays and schemas.

**Test.** `StoredDefinitionTest.changeThatWouldBreakADefinitionIsRefused`.
