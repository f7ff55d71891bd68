# answer-4: volatile functions ran once for all rows, or twice for one

**Found by** model testers of answers and of the query runtime.

| Form | Cause | Fix |
|---|---|---|
| `LATERAL (SELECT s.id, gen_random_uuid())` gave one value if `id` was not read | Pruning removed the only outer reference | `CorrelateVolatileCalls` runs first, and makes each volatile call of a correlated operator refer to an outer column itself |
| `(random(), 1) < (1, 2)` | The expansion repeats each field | The fields are shared values |
| `OVERLAPS` with a length | Its definition repeats the start | `CallBinder` counts the uses of each argument in the resolved call, and shares the repeated ones. That replaced the case for `nullif` |

The search for the same mistake found four more. Two calls over one window with a volatile key each got their own key. A `RANGE`
frame evaluated its key three times, and so did a hypothetical rank. A volatile direct argument of `WITHIN GROUP` ran for each
row instead of each group; it is now refused.

The rule leaves operators alone that have no outer reference at or below them, because a `WITH` query there must run once.

**Test.** `select/evaluation_count.slt`, which also runs on PostgreSQL, and failed before the fix. PostgreSQL runs two of its
subqueries once, because it folds or prunes their outer reference first; there Nyala follows the written query.

**Cost.** A volatile direct argument, such as `percentile_cont(random())`, is error 0A000.
