# answer-27: a grouping key replaced an equal expression inside a subquery

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** Under `GROUP BY ROLLUP (current_date)`, a subquery's own `current_date` was NULL in the total row.

**Cause.** All expressions of a subquery were matched with the keys.

**Fix.** Only those that use an input column of the grouped query are. A key `lower(x)` also matched the call into which `x ILIKE` is translated, and
no longer does. A key `a = b` still matches the test of `CASE a WHEN b`.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its cases failed before the fix.

**Cost.** None known.
