# answer-22: a condition that was copied to a wider join key failed with 22003

**Found by** a model tester of answers, who read the planner. `6b86ebf` has the defect too.

**Cause.** The copy kept casts and result types that had room only for the narrow column.

**Fix.** Between columns of different types, only comparisons and NULL tests of the column itself are copied.

**Test.** `select/equal_expressions.slt`, which also runs on PostgreSQL. Its cases failed before the fix.

**Cost.** Fewer inferred filters between keys of different types. Not timed.
