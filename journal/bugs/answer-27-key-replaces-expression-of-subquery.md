# answer-27: a grouping key replaced an equal expression inside a subquery

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** Under `GROUP BY ROLLUP (current_date)`, a subquery's own `current_date` was NULL in the total row.

**Cause.** All expressions of a subquery were matched with the keys.

**Fix.** Inside a subquery, an expression is computed from its operands wherever those are keys. So is one that binding generates: a second model tester
showed that keys also matched the `lower(s)` of `ILIKE`, the `k = 1` of `nullif` and `CASE`, and the `k IS NULL` of `IS NOT NULL`. `WrittenExpressions` records which are generated.
Implicit casts and the comparisons of `BETWEEN` do match, as in PostgreSQL; a third model tester found that this fix had first excluded them.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its cases failed before the fix.

**Cost.** None known.
