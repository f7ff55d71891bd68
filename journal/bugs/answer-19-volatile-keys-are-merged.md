# answer-19: `GROUP BY` merged two volatile items, and `IN` repeated a volatile operand

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** Two `floor(random() * 6)` items under `GROUP BY 1, 2` gave 6 groups instead of 36. `x IN (0, (SELECT 1))` with a random 0 or 1 lost a quarter of the rows.

**Cause.** Keys were identified by their text. `IN` shared its operand only for candidates with local columns, but repeats it for each that is not a value.

**Fix.** A key that is volatile, has a subquery or is a literal is identified by its select item. `IN` shares a volatile operand whenever it may repeat it.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its cases failed before the fix.

**Cost.** None known.
