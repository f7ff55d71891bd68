# security-1640: a view's cast passed the hidden extremes to the estimates

**Found by** a model tester of the fix of [security-1440](security-1440-estimates-reveal-hidden-values.md). Release 0.5 has it too.

**Symptom.** The reader of `SELECT id, score::int` told a hidden maximum of 1.25 from one of 1.26 by the join order.

**Cause.** That fix hid the extremes of a view without hidden rows only if it computed a condition. Estimates also pass them through casts, `CASE`, `coalesce`, divisions and time units.

**Fix.** Any computed output of a view hides the extremes of its tables.

**Cost.** For a role that cannot read those tables, a range on any column of such a view counts as 35% of the rows, except on a partition key of time. The same files are skipped as before. Not timed.

**Test.** `HiddenStatisticsTest.joinOrderDoesNotDependOnTheDigitsThatACastRemoves`, which failed before the fix.
