# answer-24: `CREATE TABLE AS` ignored a cast to `numeric` below its select list

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** With `price::numeric` in a `WITH` query, a view or a union, the new column was `numeric(6,2)`, and stored 0.004 as 0.00.

**Cause.** That cast, like a unary plus, binds to the column itself, which then counted as stored.

**Fix.** Both stay an expression in the analyzer's plan, which the optimizer removes. A first version did that only for select items, and a second
model tester went through `VALUES`.

**`JOIN ... USING`.** Its column had the declared type of the left input even if the right one was computed, where PostgreSQL drops the modifiers. Making it a computed
expression was tried and undone: a third model tester showed that it then no longer equalled the input column in `DISTINCT ON` and `GROUP BY`.
Now the `Field` has a flag, which becomes that expression only in the output of a select list or of `VALUES`, after all keys have been matched. `StoredColumns` decides for the join,
as for the new table, whether the other input is a table's column.

About 300 queries were compared with PostgreSQL 15 by the type of their new column. No `numeric` is narrower than there. `docs/differences.md` lists the other differences.

**Tests.** `select/equal_expressions.slt`, which also runs on PostgreSQL, and `DerivedColumnTypeTest`, seven of whose ten cases fail without the flag.

**Cost.** Tables that were created so keep their types.
