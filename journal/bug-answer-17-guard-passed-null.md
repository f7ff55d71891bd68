# answer-17: a guarded subquery failed for a NULL that the data did not have

**Found by** a model tester of the fixes to answers. Eleven valid queries that 6b86ebf answered failed, or did not end.

**Cause.** The first fix of answer-8 passed NULL for every outer reference of an excluded row. A correlated `count(*)` was then 0, and
`coalesce(t.k, u.k)` matched every row.

**Fix.** Outer references keep their values. Only an operand that can fail is replaced by NULL, as a whole.

**Test.** `subquery/guards.slt`, whose five new cases also run on PostgreSQL. It failed before the fix.

**What remains.** An operand that can fail, such as `t.k + 1`, is still NULL for an excluded row, and now also under `FILTER`. Of 252 queries
that a second model tester generated, 6 so fail that 6b86ebf answered, 28 are newly right, 22 fail in both, and none returns wrong rows.
The fix stays for that reason. The open part of answer-8 covers the rest.
