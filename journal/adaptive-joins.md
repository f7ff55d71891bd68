# Plans that survive wrong estimates

**Problem.** A filter on a dimension can select a frequent foreign key. One build side that was estimated at 14 rows had 237 million, was broadcast, and
failed at the spill limit. In [the market suite](market-suite.md), two such queries took 30 and 5 times DuckDB's processor time.

## Options

| Option | Verdict |
|---|---|
| Stored frequent values | Prototyped later; see the last section. They need a new stored format and a lookup of the dimension's keys, and miss correlations and opaque filters. A sample measures all three |
| Filters along the whole join graph | Prototyped later. They need a second pass or materialized inputs for every query, and do not help where the frequent value itself passes them |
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

## Prototypes of the other two options

Commit `23ef25ce` has both. Its frequent values are the exact shares of 13 columns, from a file, and correct only equality filters. Its predicate transfer is a backward pass: each build side gets a semi join with the keys
of the filtered scan that probes it.

| Elapsed ms, market suite, one worker on eight idle cores, one pass | DuckDB | Limits and samples | Neither | Predicate transfer alone |
|---|--:|--:|--:|--:|
| `frequent_value_five_tables` | 184 | **189** | 6,746 | 340 |
| `frequent_value_nine_tables` | 288 | **242** | 3,312 | 2,701 |
| `frequent_value_two_facts` | 201 | **177** | 461 | 207 |
| `opaque_filters` | 194 | **124** | 338 | 143 |
| `correlated_filters` | 288 | 480 | **252** | 402 |

Frequent values were not run on those. On 22 ordinary joins of [the new queries](unseen-queries.md), with four workers on a heavily loaded machine, the geometric means of processor time over DuckDB's were, in the order of the runs:

| Frequent values, limits and samples | Predicate transfer | Frequent values | Limits and samples | None | The first again |
|--:|--:|--:|--:|--:|--:|
| 0.67 | 0.73 | 0.58 | 0.64 | 0.62 | 0.58 |

An earlier series on an idle machine gave 0.58 for none, 0.61 for limits and samples, 0.54 for frequent values, 0.55 for transfer, and 0.47 for frequent values with limits and samples, in that order, while the workers were still warming up.

Limits and samples stay, because only they removed both catastrophic plans. They cost a few percent on ordinary joins. Frequent values may save about 7% there, which is less than the drift between runs, and need a stored format.
Samples now also precede a join of two inputs of 500,000 rows, unless the plan routes rows by bounds.
