# answer-8: `CASE` and `FILTER` did not guard operands with a subquery

**Found by** a model tester of answers: six forms failed on a row that their guard excludes.

**Cause.** Only those expressions inside a subquery were guarded that could fail themselves. The left side of `IN`, the arguments
of set-returning functions and shared volatile values were not, and `FILTER` took a subquery for infallible.

**Fix.** An excluded row passes NULL for every outer reference, in the subquery and in its comparison. An outer operand that can
fail is guarded as a whole, since `1 / coalesce(x, 0)` fails for NULL too. A volatile `FILTER` is evaluated once, and guards too.

A volatile `CASE` condition still does not guard a subquery, and an uncorrelated subquery still runs once in any case.

**Test.** `subquery/guards.slt`, which failed before the fix.

**Cost.** Conditions on an outer column are no longer inferred for a guarded subquery. Not timed.
