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
