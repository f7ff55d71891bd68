# Pruning below a security barrier

The run time showed the bounds that this design hid from the plan. Since [security-712](bugs/security-712-run-time-reveals-bounds.md) it applies only to views that admit whole files, and to readable partition keys.

**Problem.** To close the leak through `/metrics`, a reader's conditions pruned a filtered view only by partition keys. A lookup by the sort key then scanned the table:
190 ms against the owner's 19, in 20 million rows. With the counters [behind a token](metrics-token.md), pruning by all columns could return.

**A channel that was still open.** Reading the planner showed that the plan itself depends on what is pruned. A scan without files becomes an empty input, and its
join disappears with the other side. On `6e1d1183`, this raises a division by zero only if partition 7 exists, even if all its rows are hidden:

```sql
SELECT id FROM v WHERE part = 7 AND id > (SELECT max(1 / n) FROM generate_series(0, 1) n)
```

With pruning by file bounds, a bisection would have read each hidden extreme that way. Estimates do the same more quietly, through the join order and so the order of rows.

| Option | Verdict |
|---|---|
| Stop empty inputs at the barrier | Leaves the estimates, the placement and the choice of key queries |
| Round the pruned size to a power of four | The reader adds partitions until the size is just below a step |
| Add noise to the estimates | Plans and cache keys would vary between runs, and repetition removes noise |
| **Plan without the reader's conditions, and prune afterwards** | Chosen |

**Mechanism.** `InferPredicates` copies a leakproof condition to the scan as `$deferred(condition)`. An opaque call needs no change in the rules that rename, prune or compare
columns, and the pruner treats it as unknown. `FragmentBuilder` unwraps it when it lists the scan's files. If none is left, it keeps one, so that the fragments are the same.
Estimates use the condition with the column's range removed. A date or time partition key keeps a range rounded to 32 days; otherwise "the last week" would count as 35% of the table.

A top-N or limit moves below the barrier, where it still sees only the view's rows. In a fragment the barrier is a filter that keeps all rows. Removing it altogether
was the first plan, and is wrong: a scan evaluates the expression of a projection directly above it for a runtime filter, here the reader's, on hidden rows.

**Figures.** Medians of seven statements on 20 million rows, one run per commit, at a load average of about 60 on 32 cores, so only the large ratios count.

| Reader / owner, ms | `6e1d1183` | Deferred |
|---|---|---|
| Lookup by the sort key | 190 / 19 | 29 / 22 |
| Top 10 | 150 / 53 | 66 / 83 |

Two later runs on 5f32c1ed, on 20 million rows in 100 files, covered five conditions through a policy and a view. Lookups took 1.05 to 1.43 times the owner's time with the same
condition, and a top 10 took 0.95 to 1.07 times. The highest ratios are those of a scalar subquery, which first runs alone to prove that it has one row. Against the owner's query without the condition,
a top 10 takes up to 13 times as long, and so does the owner's with it.

**Left.** The reader's conditions [prune no filtered external table](bugs/security-470-unreadable-file-reveals-bounds.md). A view whose own condition can fail is still scanned whole. Joins above a view are not routed by bounds. A range of an integer partition key is estimated at 35% per bound.

## What a reader may know

Since security-712, a query of one day under a policy on another column reads all partitions. A model reviewed whether any pruning is safe there.

| Source | What a role under a policy learns |
|---|---|
| `system.tables`, `system.partitions`, `system.files`, `SHOW PARTITIONS` | Nothing: they omit the table, or are refused |
| `pg_class`, `pg_stat_user_tables`, the size functions | The total row count |
| Estimates | Distinct and NULL counts of whole columns, and the range of a key of time to 32 days ([security-1440](bugs/security-1440-estimates-reveal-hidden-values.md)) |
| A column grant | Only the values of its visible rows |
| A granted view that selects the key of every row | The row count of each partition |

**No pruning is safe without the last.** Take two tables with the same visible rows and the same totals. In the first, nearly all hidden rows are in day X, mixed with the visible ones; in the second they are in day Y.
A query of X must evaluate the policy on all those rows in the first. If it does less work in the second, its time tells the two apart, though nothing that the role may know does.
Coarser units do not help, since the same holds for two periods of 32 days. Padding each query to the largest partition would show that partition's size, and differ in cached data.

**With it, pruning by that key is.** The role can already run `SELECT day, count(*) ... GROUP BY day` on the view. `VisibleKeys` therefore treats such a view like the column grant that already had this effect for a table without policies.
It accepts only a list of plain columns: `DISTINCT` shows which partitions exist, but not their sizes. The keys must come from one relation, since two marginal counts do not give the joint ones.
The policy's own condition still skips data by bounds within the selected partitions, so the time also shows how much of a day it could not skip.

| Not built | Reason |
|---|---|
| An option of the table that declares its partitions public | New syntax and a new stored form, for what a view already expresses |
| Pruning for the owner under `FORCE` | The owner can lift it, but `FORCE` exists for applications that connect as the owner |
| Running the subquery of `region IN (SELECT ...)` first, where `region` is a partition key | It would be safe, since the remaining files hold no hidden row. It needs a second planning of each such statement, and is an optimization; the view restores pruning by all keys |

The search for a view passes over all relations, for each partitioned table with a key that the role cannot read. That was not timed.
`HiddenStatisticsTest.conditionSkipsPartitionsOnlyIfAViewShowsTheKeyOfEveryRow` has 3 views that permit pruning and 14 that must not. `ViewSecurityTest.onlyComparisonsReachExcludedRows` now revokes such a view before it expects no pruning.
