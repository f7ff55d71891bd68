# load-1443: each restore of a dump nested a policy one level deeper

**Found by** a model developer, who sent definitions at the documented limits through `pg_dump`. By its code, release 0.5 has it too.

**Symptom.** A policy at the limit of 200 levels of nesting was dumped, and its restore failed with 54001.

**Cause.** The stored condition has parentheses around it, which `pg_get_expr` returns and `pg_dump` puts inside those of `USING`. The restore stored both, and added another pair.

**Fix.** A condition that is already in parentheses is stored as it is.

**What held.** Views at the limits of parentheses, calls, `CASE`, subqueries, operators, joins, set operations, grouping sets, columns and nested views restored with the same row counts, and so did policies at the limits of subqueries, operators and set operations. Functions were not covered.

**Cost.** None.

**Test.** `StoredDefinitionTest.policyKeepsItsTextWhenItIsDefinedAgain`, which never ran without the fix.
