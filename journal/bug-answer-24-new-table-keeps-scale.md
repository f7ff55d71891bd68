# answer-24: `CREATE TABLE AS` ignored a cast to `numeric` below its select list

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** With `price::numeric` in a `WITH` query, a view or a union, the new column was `numeric(6,2)`, and stored 0.004 as 0.00.

**Cause.** That cast, like a unary plus, binds to the column itself, which then counted as stored.

**Fix.** Both stay an expression in the analyzer's plan, which the optimizer removes. A first version did that only for select items, and a second
model tester went through `VALUES` and `JOIN ... USING`, whose column now counts as computed unless both inputs are table columns.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its case failed before the fix.

**Cost.** Tables that were created so keep their types.
