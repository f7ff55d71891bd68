# answer-24: `CREATE TABLE AS` ignored a cast to `numeric` below its select list

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** With `price::numeric` in a `WITH` query, a view or a union, the new column was `numeric(6,2)`, and stored 0.004 as 0.00.

**Cause.** That cast, like a unary plus, binds to the column itself, which then counted as stored.

**Fix.** Both stay an expression in the analyzer's plan, which the optimizer removes. A first version did that only for select items, and a second
model tester went through `VALUES`.

**Still open.** A column of `JOIN ... USING` has the declared type of its left input even if the right one is computed, where PostgreSQL drops the modifiers. Making it a computed
expression was tried and undone: a third model tester showed that it then no longer equalled the input column in `DISTINCT ON` and `GROUP BY`, which is the more common use.
A flag on the field, applied only to the select list's output, is untried. `DefinitionTest` has the case.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its case failed before the fix.

**Cost.** Tables that were created so keep their types.
