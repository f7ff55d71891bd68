# answer-1780: an outer aggregate in `VALUES` is refused if its function ignores its argument

**Found by** a model tester of the fix of [answer-706](answer-706-function-inlined-before-grouping.md), as a lead. A model developer reproduced it.

**Symptom.** `SELECT (VALUES (sum(f(b)))) FROM t` fails with 42803 if the SQL function `f` ignores its argument. So does such an aggregate in a subquery's `LIMIT`, join condition or function in `FROM`. No result is wrong.

**Cause.** Only the clauses of a `SELECT` allowed the marker that keeps an ignored argument. Without it the aggregate has no column, and so belongs to the innermost level.

**Fix.** The other four clauses allow markers from their first aggregate on. Allowing them always would make a constant `VALUES` list correlated.

**Cost.** None for a statement without an aggregate in such a clause.

**Test.** The last four cases of `statement/functions.slt`, which PostgreSQL runs too. Three failed before, and the fourth must still be refused.
