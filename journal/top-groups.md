# A top-N of groups without its shuffle

**Problem.** `top_customers` returns 100 of 2.7 million groups, and shuffled 7.7 million states to find them. On the fleet a byte costs
10 to 20 ns, so the 2.2 bytes per scanned row cost about as much as the goal for the whole query. [Better tables](aggregation-tables.md) removed only a fifth of them.

## Options

Only the last was built.

| Option | Drawback |
|---|---|
| Threshold rounds over exact local sums | Three round trips, and a local table of all keys |
| Candidates from a sample, verified at the end | A failed verification repeats the query, and files are a biased sample |
| A shared fragment that is read twice | It must retain or spill all states, also when nothing can be dropped |
| An operator with bounds per hash bucket | A cycle among fragments, and three plan nodes |

## Why it is exact

Each worker adds the positive scores of its states to 65,536 buckets. It reports its heaviest buckets, the exact score of the best
key in each, and one bound for all others. The Nth greatest sum of reported scores, less every worker's most negative bucket, is a lower bound of the last
result row. A bucket whose upper bounds sum to less holds no result. Keys are reported, not hashes, since a collision would raise the lower bound.

Any subset of an excluded group's states also ranks below that bound. So a worker may send everything at any time: when memory is scarce, after a timeout, or as
a backup scan. For the same reason the top-N must read the aggregate directly. A projection in between could divide by an incomplete sum.

`TopGroupOracleTest` failed, as it should, without the negative bound, without the common upper bound, and without the rule for NULLs.
With two workers of release `6e1d1183` and two new ones, plans had no filter, and six queries matched DuckDB.

## Figures

The method is that of [aggregation-tables.md](aggregation-tables.md), and "after" includes its changes. With only the rule switched, on different cores,
`top_customers` took 62 against 36 ns. The filter passed about 9,000 of 4.8 million states in an early version.

| Query | ns per row, before / after | Elapsed ms | Bytes per row |
|---|--:|--:|--:|
| `top_customers` | 100 / 36 | 557 / 250 | 2.16 / 0.02 |
| Count by Zipf text | 296 / 128 | 700 / 309 | 14.0 / 0.01 |
| Maximum by a uniform key | 128 / 35 | 321 / 105 | 8.35 / 0.00 |
| Zipf key, 1 million rows | 136 / 83 | 66 / 45 | 2.33 / 0.02 |
| Sum by a uniform key, where nothing is dropped | 114 / 100 | 291 / 287 | 8.33 / 8.33 |
| `top_customers`, one worker with eight threads | 87 / 56 | **196 / 236** | |
| The uniform sum, one worker with eight threads | 89 / 106 | **105 / 157** | |

**The last two lines are slower.** One cause was a list that grew by exact sizes, once per batch and under the report's lock, with 9% of the
samples. After its fix, on four threads of an overloaded machine, they took 509 / 403 and 324 / 347 ms. They have not been measured again on a quiet one.

**Cost when nothing is dropped.** The states are retained, read twice and survive collections, and the shuffle no longer overlaps the scan. On four workers of the
shared machine, uniform and unique keys took 6 and 11% more processor time than before all changes, and 23 and 39% longer.

## Limits and next steps

- It has not run on more than a few workers. The planner's condition for many, three states per reported row, is an estimate.
- The shuffle is still sized for all states, so at scale 10 it opens 250 times 250 nearly empty streams. [Relays](exchange-relays.md) now merge them.
- A worker cannot give up early on uniform keys, because the frequent keys leave a frozen table last. The partial step could tell it.
- An input whose states exceed a quarter of the memory limit is not filtered at all.
- Peers wait at least 500 ms for a slow worker's bounds, which delays its backup scans and its detection by as much.
- Keys that each occur on only one worker give weak bounds, since the common bounds of all workers add up.
