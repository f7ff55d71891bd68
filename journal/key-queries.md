# Key queries, and plans that backfired

## Runtime filters across fragments

A join's runtime filter reached only the scans of its own fragment. Eager aggregation puts an exchange between a fact table and
a filtered calendar, so it lost partition pruning: 139 ms of processor time instead of 8. And no filter could spare a worker,
because files are assigned before anything runs.

| Design | Against |
|---|---|
| Filter messages between running fragments | Needs filter ids, mergeable sizes, a wait with a timeout, and new states in every attempt. Workers are still contacted |
| Refuse eager aggregation if the join could prune | Fixes one shape, and gives up the rule's gain when the filter keeps most days |
| **Run the small side first, as a query of its own** | One more round trip, and the small side runs twice |

The third needs no protocol. The key query reads the statement's snapshot, and its rows become an ordinary condition of the
scan, so the existing pruning of partitions, files, row groups and pages applies. Only the filters and file lists of the
finished fragments are replaced, which keeps `EXPLAIN ANALYZE` aligned with the plan. Planning again with the smaller scan would
give better joins, and was not tried.

It is valid only if both runs give the same rows, so the small side must be deterministic. A data error in it is ignored: the
statement raises it again if it gets that far. Large build sides keep `ReduceProbeSides`; Bloom filters do not cross fragments.

The first limit for a list was an estimate of 1,000 values. `WHERE holiday` is estimated at half of 3,650 days, so it got a range,
which covered every partition. A list is now tried up to an estimate of 5,000, and abandoned beyond 10,000 actual values.

## Top-N of many columns

The executor's threshold already skips rows, but every row that passes early makes the scan decode all columns of its row
group. Fetching the winners by row id needs ids that scans do not have. A key query over the first sort key gives the final
threshold instead, and at most N row groups are decoded.

## Other rules

- **Sums of `x + k`** are `sum(x) + k * count(x)`. PostgreSQL fails if one row overflows, so the expression is still evaluated
  for `min(x)` and `max(x)`. That makes four calls, and the rule starts at four sums.
- **An exact `avg`** is a boxed division per group. Below a top-N that does not sort by it, it becomes a sum and a count.
- **`ReduceProbeSides`** costed a table of 12 million keys on every node as if it were in the cache, and ignored that the whole
  build side is kept. Both now count above 4 million keys. The reported query was not reproduced: two joins on three keys
  of 3 to 5 million rows did not use the rule before either. In a planner test with 12.5 million of 100 million keys, the
  new costs alone still chose it, so it is now refused above 8 million keys, where the executor builds no Bloom filter.
- **Correlated filters.** Five conditions that all mean one city gave 1 row for 60,000. Halving the weight of each further
  column everywhere would change most TPC-DS estimates, whose columns are independent. It therefore only raises estimates below
  0.5% of a table with a million rows. The plans of two such test queries were already right, so no gain was measured.

## Each rule alone

Processor time of the workers, from `system.queries`; three workers, 4 and 20 million rows, a shared machine.

| Query | Rule | Without, ms | With, ms |
|---|---|---|---|
| Readings of the holidays in a calendar | `query_build_keys` | 148 | 10 |
| 90 sums of `x + k` | `factor_sums` | 407 | 34 |
| `SELECT *` of 57 columns, top 10 | `query_top_keys` | 1,110 | 298 |
| The same with a `LIKE` filter | `query_top_keys` | 1,277 | 829 |
| Top 10 of 4 million groups with an average | `push_limits` | 1,331 | 821 |
