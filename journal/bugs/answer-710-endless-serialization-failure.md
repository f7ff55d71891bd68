# answer-710: a view under a materialized view fails every replacement with 40001

**Found by** a model tester of derived data.

**Symptom.** `CREATE OR REPLACE VIEW` with another scale failed with 40001 in a lone session.

**Cause.** The statement releases the column from dependent views only, and the catalog takes any other dependent for a concurrent one.

**Fix.** The statement refuses with 0A000 and names the materialized view, whose stored column cannot be retyped.

**Test.** `StoredDefinitionTest.changeThatWouldBreakADefinitionIsRefused`.
