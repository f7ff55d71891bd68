# answer-23: two `DISTINCT` aggregates got the `FILTER` of the first

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Cause.** The plan that repeats each row per set of inputs put calls with the same columns in one branch, whether a column was argument or filter.

**Fix.** A branch is identified by its arguments and its filter.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its case failed before the fix.

**Cost.** None known.
