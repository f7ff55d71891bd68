# answer-8: `CASE` and `FILTER` did not guard operands with a subquery

**Found by** a model tester of answers: six forms failed on a row that their guard excludes.

**Cause.** A subquery becomes a join, which ran for every row. Only some expressions inside it were guarded.

**Two failed attempts.** The first passed NULL for every outer reference of an excluded row, the second for every operand that can fail.
The subquery still ran, and failed for the NULL where it had not for the value: answer-17.

**Fix.** If a correlated subquery has an operator that can fail, its guard becomes a conjunct of the dependent join. The decorrelation then
runs the subquery on the distinct outer values of the admitted rows alone, and joins the results back. A large outer plan is shared, so that
a chain of guarded subqueries does not double it each time. A volatile `CASE` or `FILTER` condition is evaluated once, and guards too. The left side
of `IN` and the select list of an uncorrelated subquery are guarded as expressions. The rest of an uncorrelated subquery runs once in
any case, as `docs/differences.md` says.

**A second model tester** found two regressions of that fix. A condition of the subquery on outer columns alone moved down past the guard's join; a barrier
above the domain now stops it. A volatile guard in a recursive term was refused, since those rows cannot be read twice; it now guards nothing there, as before.
The same tester found that the guard was lost in the `ON` of an outer join, behind a volatile `COALESCE`, and for a `sum` that overflows. Those are fixed, except for a guard
that uses both sides of a `FULL JOIN`.

**A third model tester** saw a volatile guard that uses both sides of a `FULL JOIN` refused with 0A000, since it had become a value that is computed below the join. The join now evaluates it,
as in `6b86ebf`; [answer-61](answer-61-two-guards-do-not-hold.md) later fixed what remained. The last two cases of `subquery/guards.slt` fail without that.

**Tests.** `subquery/guards.slt`, which also runs on PostgreSQL. Before the fix it did not end, at the recursive case. A model tester's 588
generated queries all equal PostgreSQL 15's results; `6b86ebf` fails 67 of them.

**Cost.** Such a subquery reads its outer query once or twice more. Not timed.
