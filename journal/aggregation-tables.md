# Frozen tables, one-word sums and the partitioner

**Problem.** At scale 10, the freight query `top_customers` took two to three times its roofline of 22 to 35 ns per scanned row.
Its partial step sent 57% of its rows, although 29% are distinct, because a full table left with its frequent keys.
In `operator_delays`, 39% of the samples were in one loop of `ExactSumAccumulator`.

**Method.** Four workers with one core each, on loopback without TLS, with the parallel collector and `query_cache = off`. The freight
tables have 16 million rows of the scale 10 generator, so a worker scans what it does on the fleet. The other tables have 8 million.
Every answer was compared with DuckDB's. Figures are the workers' processor time without the JIT compiler, per scanned row.
The script was not kept.

## Result

All changes together, including [the top group filter](top-groups.md). Each figure is the median of three alternating runs on a
32-core AMD EPYC. Four or five other clusters ran on its other cores, which nearly doubles all times. Those ran the same generation of
the code, so part of each gain is their lower memory traffic: the unchanged scan fell by 11%. The last column is one
run on a shared machine, with the old and the new cluster alternating query by query.

| Query | ns, before / after | Elapsed ms | Bytes sent per row | ns, shared machine |
|---|--:|--:|--:|--:|
| `top_customers` | 100 / 36 | 557 / 250 | 2.16 / 0.02 | 60 / 26 |
| The same grouping without a limit | 95 / 75 | 475 / 385 | 2.16 / 1.74 | 61 / 51 |
| Its scan alone | 14.1 / 12.5 | 88 / 79 | | 9.8 / 9.7 |
| `active_customers`, a distinct count | 63 / 43 | 312 / 235 | 0.81 / 0.71 | 39 / 34 |
| `operator_delays`, 160,000 uniform groups | 50 / 28 | 271 / 168 | 0.12 / 0.12 | 25 / 20 |
| 18 groups | 21 / 19 | 118 / 107 | | 16 / 15 |
| 500,000 dense keys | 155 / 96 | 377 / 255 | 3.17 / 2.23 | 93 / 73 |
| 500,000 sparse keys | 137 / 114 | 337 / 283 | 8.35 / 8.35 | 90 / 76 |
| Unique keys | 169 / 139 | 451 / 367 | 8.35 / 8.35 | 106 / 92 |
| Sorted keys | 47 / 46 | 126 / 132 | | 34 / 32 |
| Zipf text | 349 / 293 | 858 / 710 | 15.3 / 13.5 | 253 / 215 |
| A label and a Zipf key | 173 / 159 | 442 / 351 | 4.06 / 3.46 | 121 / 104 |
| Text and two integers, nearly unique | 390 / 347 | 961 / 822 | 17.1 / 17.1 | 291 / 269 |
| Top 10 of a table of 40,000 rows | 418 / 310 | 19 / 14 | | 327 / 301 |

The three runs of `top_customers` gave 98 to 113 ns before, and 35 to 45 after. On one worker with eight threads, the grouping
without a limit (89 / 88) and the distinct count (47 / 46) did not change.

## Each change

The variants ran side by side on different cores, where equal code differed by up to 20%. Only larger differences mean anything.

| ns per row, each line adding one change | Zipf key, no limit | Distinct count | `operator_delays` | Sparse keys | Zipf text |
|---|--:|--:|--:|--:|--:|
| Before | 98 | 57 | 39 | 151 | 349 |
| One word per sum, and states of single rows without a copy | 90 | 60 | 33 | 135 | 385 |
| Counting sort in the partitioner | 91 | 55 | 28 | 124 | 337 |
| Frozen tables | 59 to 70 | 39 to 45 | 21 to 24 | 100 to 112 | 239 to 281 |

**Sums.** Alone, with 160,000 groups, the old loop took 3.6 to 4.3 ns per row, a plain loop over the same 16 bytes per group 1.4, and one over
8 bytes 0.7. With a million groups they took 10 to 18, 5.8 and 1.2. The word now holds the sum and a flag for
"has a value", and overflow is detected once per 256 rows.

**Partitioner.** Alone, with three columns and their generation, it went from 10 to 11 ns per row to 6 to 9 for 64 receivers, and from 13 to 16
to 9 to 13 for 250.

**Frozen tables.** A table that stops adding keys keeps the frequent ones, since they come first. Unlike evicting single entries, this works for every
key type and aggregate through the existing loops, and a rare key is never copied. Eviction was not built. The table is replaced when it
misses more rows than a new one would emit. `NewKeyRates` tells a long tail from a uniform domain beside one frequent key, which must not be frozen.

## What did not help

- **Freezing at 256,000 groups** sent 1.26 bytes per row for 64 ns, and at 60,000 groups 1.54 for 56 ns. At 15 ns per byte that is
  no gain, so there is one size, about 32,000, whatever consumes the states.
- **A bitmap in front of the frozen slots:** 64 against 64 ns.
- **`FrozenGroupIndex`,** with a quarter to a half of the slots and hash tags: 70 against 72 ns. It was kept because it frees the larger index.
- **One final table for 125,000 groups** instead of partitions took about 98 against 80 ns, in separate runs. One thread now keeps a single table until a sample finds over 48,000 groups.
- **A wrong guess:** that the host disables speculative store bypass. Unrolled loops with their loads first gained nothing.

## What bounds it

Without a limit, the profile is flat: 15% in the frozen lookup, 10% in its two accumulators, and under 5% in any other method. The lookup takes 3 ns alone
and 8 in a worker, so we assume that the batches of the scan and the exchange evict the table from the L2 cache; there were no hardware counters.
Not built:

- States beside keys, which we estimate at 5 ns.
- Reuse of batches. They are immutable and may be retained, so this needs an ownership rule in every operator. [Scans now have one](batch-reuse.md).
- Sub-partitions at the sender. With 250 receivers and 64 partitions each, a sender has about 100 rows for each.

## Later: the size of final tables

A partition merged its queue early, at half the size of its table. With nearly distinct keys that saved no memory, and rehashing took 19 to 23% of a query.
Now only the first partition merges promptly. Its group count tells the others when a merge would save memory, and how large their tables will be. Above 98,000 groups a
partition is split again, into tables that fit the cache. On 24 million rows, two keys went from 3,271 to 2,217 processor ms, and six keys from 8,437 to 5,158.
With 500,000 groups the collector's share fell from 10 to 2%, but the total did not change (2,524 and 2,611).
On eight threads, as the least of six alternating runs at a load average of 63, that query went from 2,108 ms in `c0823c96` to 1,862, and a top-N of uniform keys from 1,582 to 1,497.

## Later: admitting only recurring keys

Most keys of a frozen table occur once. A variant filled a second table only with the keys that a direct-mapped array of recent hashes had seen. It was removed.
Four workers, 24 million rows with a Zipf key, at load averages of 52 to 67:

| Groups in the table | Rows sent, millions | Processor ms, beside the unchanged code |
|---|--:|--:|
| 32,000, unchanged | 12.2 | |
| 8,000 | 12.5 | 1,723 / 1,479 |
| 20,000 | 11.4 | 2,405 / 2,388 |
| 40,000 | 10.6 | 2,540 / 2,019 |

With 8,000 groups the lookup's share of a distinct count fell from 18 to 10%, yet the total stayed the same.
