# Aggregate states at the key's code

**Problem.** A profile put 132 of the mean freight query's 419 ms in group lookups and accumulators, most of it in three templates with 160,000 to 2.7 million groups.
A row missed the cache once for its group id, and once more per call. [Frozen tables](aggregation-tables.md) passed on half of the rows of `top_customers`.

## Design

| Question | Options | Choice |
|---|---|---|
| Where do codes come from? | File bounds through the plan, or the groups so far | The groups. Bounds would change the plan, do not survive joins or exchanges, and would have to be checked anyway. A batch with a key that has no code takes the general path, and ends the table |
| How are partitions aggregated? | The existing accumulators per partition, or packed words | Words. The accumulators were estimated at 11 to 12 ns per row, which is what a frozen table costs; they were not built |
| What if a word overflows? | A check per row with a map, or a bound on its rows | A word takes 255 rows, and then moves to a list. Each sum has 9 bits of headroom, so three sums of small values share a word |
| What if a value outgrows its field? | Repack the table, or add words | New planes of words take the later rows. The reader adds up all planes, which also merges the tables of several threads without copying |
| How does the final step get each group once? | Hash partitions, or one layout for all threads | One layout. If any thread has flushed or has another layout, all states go to the hash partitions, which can spill |

The states are the accumulators' own, so exchanges, the query cache and rollups are unchanged. No total can exceed 2^62, so range errors still come from the accumulators.
Counts, exact sums, averages, and extremes of integers qualify. Floats, `FILTER` and other functions do not.

## Figures

Three workers with one core each, without an AOT cache, on 70 million rows of scale 10 with `query_cache = off`. Each figure is the query threads' processor time per scanned row, as the median of
7 rounds that alternated with `a268d96c` query by query; all answers were equal. The machine, an AMD Zen 5, had a load average of 36 to 47 on 32 cores, and templates whose code is unchanged gave 0.98 to 1.08.
Every row changes by one mechanism, except for the two marked, which also join.

| Query | Mechanism | ns, before / after | Ratio |
|---|---|--:|--:|
| `top_customers` | Dense table | 25.8 / 24.5 | 0.95; 0.89 in two more runs of 15 rounds |
| `operator_delays` | | 20.1 / 20.2 | 1.00; then 0.93 and 1.08 |
| `costly_customers`, with a join | | 7.1 / 7.1 | 1.00 |
| `affected_customers`, with a join | | 8.3 / 7.4 | 0.89 |
| Zipf key, all groups | | 50 / 32 | 0.63 |
| The same with four sums | | 126 / 99 | 0.79 |
| The same with `min`, `max` and a count | | 104 / 79 | 0.76 |
| 500,000 uniform keys | | 79 / 51 | 0.64 |
| Sorted keys of a few rows each, and of eight | | 32 / 27 and 18 / 16 | 0.85 and 0.91 |
| Unique keys in random order | | 55 / 56 | 1.01 |
| About 30,000 groups, with two and four calls | | 13 / 13 and 34 / 33 | 0.96 and 0.97 |
| `active_customers` | Queued bits | 28.5 / 20.0 | 0.70 |
| 2 million distinct uniform keys | One loop for bits | 19 / 17 | 0.90 |
| Distinct sorted keys | | 22 / 16 | 0.75 |
| Sparse keys, pairs, short and long text | None | | 0.96, 1.05, 1.00 and 1.09 |
| 120,000 rows | None | 56 / 57 | 1.03 in 200 rounds; 1.27 in the first 7 |

With [the joins](packed-joins.md), the mean freight query went from 391 to 366 ms, **0.94**. The gain is in the final step: a grouping whose states are all merged gains a third,
and one under a [top group filter](top-groups.md) little. The 0.57 of an experiment on an Ice Lake Xeon was not reproduced here.

**The project's suites** ran three times each, alternately, on one worker with three cores at load averages of 50 to 94. They measure elapsed time, and show no difference beyond that noise.

| Before / after | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| TPC-H at scale 1, geometric mean in ms | 99 / 83 | 85 / 122 | 93 / 91 |
| The market suite with 4 million rows | 115 / 125 | 176 / 142 | 140 / 146 |
| `operator GROUP_DENSE_INTEGERS`, ns, each side's runs in order of their times | 11 / 14 | 19 / 14 | 26 / 26 |
| `JOIN_LARGE_DENSE`, likewise | 25 / 7 | 26 / 8 | 27 / 9 |
| `GROUP_CLUSTERED_INTEGERS`, likewise | 11 / 24 | 14 / 26 | 66 / 67 |

The large join is the exception, and **the clustered grouping may be a regression**: its 200,000 sorted groups fit one table, which needs no lookup. Four further pairs ended at 52 / 19, 63 / 56, 99 / 82 and 55 / 38, before
the compiler had finished. It needs a quiet machine. If it is confirmed, a table of ascending runs should be converted only when it is full.

**Distinct keys.** Setting a bit in 3.7 MB of [pages](distinct-bitmaps.md) took 14 ns in the profile, whether or not a separate loop tested it first. Bits now wait in one queue per 64 KiB chunk, which takes 3 ns.
A flat bitmap would miss the cache as often, and a dense table takes 64 times the memory, so the pages stayed.

## What did not help, and wrong guesses

- **Trusting one profile.** Two profiles of the old `top_customers` gave 27 and 38 ns, against 25 in alternating runs. The second suggested a gain of a third.
- **Converting at 24,576 groups** made an input of 120,000 rows 1.16 to 1.38 times as slow. A table is now converted after 262,144 rows, or when it would be dropped or start the hash partitions.
- **A call in the update loop,** for the rare full word, took 3.1 to 4.7 ns per row alone, against 1.3 to 2.1 without. The loops now return that row instead.
- **Appending a Zipf key's hot partition** took 7.7 ns per row alone, against 4.4 for uniform keys, since each row waits for the same counter. Its rows now update their page directly. Loops of this kind varied by a factor of 1.7 between runs.
- **Partitioning the 160,000 groups of `operator_delays`** cost 0.54 to 0.99 of its scan, against 0.46 for direct updates. Its 1.3 MB of words exceed the second-level cache. Words of 32 bits would fit, and were not built.
- **Blocks of 64 or 1,024 entries, and 32,768 slots,** made no measurable difference.
- **A binary search without branches in `KeyRouter`** took 6.9 against 5.9 ns per scanned row, and was removed.

## Not built

Text keys are still hashed up to four times and copied up to four times. For 4 million URLs, hashing took 47 of about 360 ns in the query threads, comparing 60 and copying 50.
A final table that refers to its partition's bytes needs a text vector over several arrays.
