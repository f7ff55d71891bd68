# answer-8: `CASE` and `FILTER` did not guard operands with a subquery

**Found by** a model tester of answers: six forms failed on a row that their guard excludes.

**Cause.** Only those expressions inside a subquery were guarded that could fail themselves. The left side of `IN`, the arguments
of set-returning functions and shared volatile values were not, and `FILTER` took a subquery for infallible.

**Fix.** For an excluded row, every operand that depends on it and can fail is NULL, in the subquery and in its comparison, and so is
every such argument of a set-returning function. A volatile `FILTER` is evaluated once, and guards too. The first version passed NULL
for every outer reference, which caused answer-17.

**Still open.** The subquery still runs for an excluded row, so an operator of it can fail: a nested scalar subquery with two rows, for
example. The complete fix removes those rows from the domain in the decorrelation. A volatile `CASE` condition does not guard a subquery,
and an uncorrelated subquery runs once in any case.

**Tests.** `subquery/guards.slt`, which failed before the fix. `RepeatedEvaluationTest` has the open case.

**Cost.** Not timed.
