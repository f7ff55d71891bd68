# answer-21: a filter on the result of `EXCEPT` brought excluded rows back

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Symptom.** `1 day EXCEPT 24 hours` is empty, but returned `1 day` under `WHERE extract(day FROM transit) >= 1`.

**Cause.** A condition on keys moved below an aggregate or a window, although it can differ for equal intervals, numerics or zeros.

**Fix.** For such types, only comparisons and NULL tests of the key itself move.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its cases failed before the fix.

**Cost.** Other conditions on such keys are applied after the aggregation. Not timed.
