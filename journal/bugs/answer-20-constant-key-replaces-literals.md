# answer-20: a constant key of grouping sets turned equal literals into NULL

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** Under `SELECT 1, ... GROUP BY ROLLUP (1, 2)`, `count(1) OVER ()` missed the total row.

**Cause.** Every literal that was a whole item, window argument or `HAVING` was matched with the keys by value.

**Fix.** Only the item that `GROUP BY` names is the key, by the mechanism of answer-19.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its cases failed before the fix.

**Cost.** None known.
