# answer-17: a guarded subquery failed for a NULL that the data did not have

**Found by** two model testers of the fixes to answers. Eleven, and then six more, valid queries that `6b86ebf` answered failed, or did not end.

**Cause.** The first fixes of answer-8 passed NULL to the subquery for an excluded row. A correlated `count(*)` was then 0, and
`coalesce(t.k, u.k)` matched every row.

**Fix.** The subquery does not run for such a row at all. The entry of answer-8 has the mechanism and its cost.

**Test.** `subquery/guards.slt`, whose cases failed before each fix.
