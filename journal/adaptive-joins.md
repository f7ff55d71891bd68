# Plans that survive wrong estimates

**Problem.** A filter on a dimension can select a frequent foreign key. One build side that was estimated at 14 rows had 237 million, was broadcast, and
failed at the spill limit. In [the market suite](market-suite.md), two such queries took 30 and 5 times DuckDB's processor time.

## Options

| Option | Verdict |
|---|---|
| Stored frequent values | Not built. They need a new stored format and a lookup of the dimension's keys, and miss correlations and opaque filters. A sample measures all three |
| Filters along the whole join graph | Not built. They need a second pass or materialized inputs for every query, and do not help where the frequent value itself passes them |
| Row limits, and a new attempt from the observed count | Built: `revise_joins`. The count is only a lower bound, and runtime filters have already reduced it |
| Samples of the plan's first joins | Built: `sample_joins`. The optimizer joins first what seems most selective, so those are the estimates that do harm |

Processor ms on one worker with four cores, the least of two runs, at load averages of 18 to 26:

| Query | DuckDB | Before | Limits alone | Limits, and samples before and after |
|---|--:|--:|--:|--:|
| `frequent_value_five_tables` | 1,025 | 30,962 | 855 | 357 |
| `frequent_value_nine_tables` | 6,160 | 30,749 | 732 | 668 |
| `frequent_value_two_facts` | 727 | 1,362 | 604 | 636 |
| `opaque_filters` | 846 | 2,824 | 601 | 592 |
| `correlated_filters` | 1,079 | **1,182** | 1,988 | 1,582 |

The last line is the price: the first plan was tolerable, and the stopped attempts were wasted.

## Design

- **A correction is a factor on a set of join inputs,** applied where they first meet, like a condition's selectivity. A row count per plan node would hold for
  one join order only.
- **Inputs are recognized by column ids.** Each planning starts from a copy of the column allocator, so ids repeat. The logical plan of a stopped attempt is recovered by
  planning again, so a prepared plan retains nothing.
- **Limits travel beside the plan.** Inside it they would change the keys of cached aggregates with every load.
- **A limit grows with the work that a stop would lose,** such as an aggregate below the build side. Otherwise a wrong guess about `HAVING` would double a query's time.
- **Samples are the first rows of three files,** which is no random sample. An estimate moves only as far as the nearest of the three, and not at all if none has a row.
- **Nothing below a security barrier is counted,** since a changed plan would reveal how many hidden rows match the reader's condition.

## What failed

At first, every costly join of two large scans was sampled before it started. `benchmark freight plans --scale 10` then showed that 8 of 20 templates would pay
a round of samples, although their joins are routed by bounds. Now only a shuffled join is sampled first, and no freight template is. Such a query then pays for
one stopped attempt, as in the market suite's final figures.

## Not done

- It has run on at most four workers. On many, a limit of four times the total per worker catches a shuffled input only if its estimate is wrong by far more.
- An aggregate, window or sort that is gathered on the coordinator by a wrong estimate has no limit.
- `system.queries` has no column for revisions.
