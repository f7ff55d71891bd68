# answer-1605: a guard on both sides of a `LEFT JOIN` misses the operand of `IN`

**Found by** a model tester of the fix of [answer-61](answer-61-two-guards-do-not-hold.md). 0.5 has the defect too.

**Symptom.** `a LEFT JOIN b ON b.k = a.k AND CASE WHEN a.v * b.v > 0 THEN 6 / a.v IN (SELECT k FROM b) END` fails with 22012 for `a.v = 0`. No result is wrong.
A model developer found the same failure for an operand that uses only an enclosing query, or no column, as `current_user::int` does.

**Cause.** That condition becomes a filter on the right side. `DeferredPlanner.guardOperands` guarded only operands that use the columns of its input, and `a.v` is an outer reference there.

**Fix.** Every operand that can fail is guarded, unless it is computed from the subquery's columns alone, or is a constant that folds.

**Tried.** Guarding constants that fold too, which caused [answer-1860](answer-1860-guarded-constant-is-quadratic.md).

**Cost.** A guarded operand that can fail and uses only an enclosing query, or the left side, is now compared for each row, as a column of the row always was. `IN` took the same time. `> ALL` runs for each pair of rows:
`CASE WHEN v > 0 THEN outer.x + 300000 > ALL (SELECT k FROM b) END` on 200,000 rows each exceeded 6 s, against 0.17 s and, in a `LEFT JOIN`, 0.04 s before, in one run each. Computing the operand in the enclosing query or outside `CASE` should avoid that.
Keeping that filter would need an evaluation that defers the operand's error, or a second read of the guarded rows. Neither was built.

**Test.** The last four cases of `subquery/guards.slt`, which PostgreSQL runs too. Three failed before. They replace `SubqueryGuardTest`, and check the rows as well. Of 1,296 generated queries, 41 no longer fail, and the others have the rows that they had.

Of a model tester's 1,859 random queries, two still fail with 22012 where PostgreSQL answers. So did two of 680 in a repetition. In those the guard admits the row, and PostgreSQL skips the operand only because the subquery is empty.
