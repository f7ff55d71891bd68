# Reading dictionary ids in every operator

**Problem.** The sensor suite took 0.75 of DuckDB's time, and `max(temperature) - min(temperature), max(speed)` by device 30 ns of
processor time per row. Operators flattened each dictionary before they read it. Timings here are from a shared machine, whose speed
varied twofold within minutes. [untuned-suites.md](untuned-suites.md) has the figures from an idle one.

## The roofline

Every scalar pass over 4,096 rows costs about two cycles per row, so the number of passes decides.

| Pass, at 2.65 GHz | ns per row |
|---|---|
| SIMD test of ids | 0.08 |
| Allocating ints, longs | 0.16, 0.37 |
| Unpacking 12 bits; the same with a constant width; with `pdep` | 0.70, 0.70, 0.53 |
| A gather, or an increment by group | 0.7 |
| Selecting by id: the former loop, unrolled by hand; a plain loop; a loop with a branch | 1.7, 1.0, 1.0 |
| Inserting NULL ids at 2%, 15% and 50%: copying between NULLs; one store per set bit | 0.6, 1.9, 6.0; 1.7, 1.5, 1.1 |

A filter on one column therefore needs about 2 ns per row, and a grouped sum of one column about 4 ns, before decompression. `pdep` was
not kept: without C2, or on ARM, `Long.expand` is far slower than shifts.

## Changes

Elapsed ms before and after. Most landed in one build, and each row names a query that mainly this change affects.

| Change | Query | ms |
|---|---|---|
| Definition levels become a bitmap, at any bit width. Sums, counts and extremes read ids, and keep a run of one group in registers | `ranges` | 245, 143 |
| A scan keeps a dictionary of numbers that has 16 rows per entry | `histogram` | 197, 100 |
| Few integers of a wide range are interned, so that hour and device index an array | `daily_activity` | 287, 214 |
| Runtime filters and join lookups run per entry, and filters pass through a function of one column | `holidays` | 87, 42 |
| An inequality with a small build side gives a runtime filter | `above_average` | 362, 127 |
| A Top-N by a grouping key samples the first distinct keys, and the scan skips later ones | `last_minutes` | 60, 18 |
| Float maxima count if the writer omits bounds beside NaN, as ours and DuckDB 1.3.0, 1.4.1 and 2.0.0 did in a test | `northernmost` by device | 142, 40 |
| The estimate of a percentile's states counts their values, so they are shuffled. They leave in small parts, and are stored in chunks | `median_load` | 347, 187 |
| Text with few values counts as narrow when a Top-N considers a key query | `latest_downloads` | 933, 348 |
| Short repeated runs of ids are decoded and skipped in loops of their own | `campaigns` | 49, 35 |
| Float keys are grouped by their bits | Two rounded floats as keys | 537, 252 |
| `min` and `max` of text skip repeated pairs of group and id | Two of them by day | 814, 146 |
| The `FILTER` of a DISTINCT aggregate applies before the lower grouping | Two such counts | 267, 133 |
| The memory estimate of percentiles allows for bit-packed states. It was too low, which forced an external sort | Three percentiles by day | 774, 423 |
| `string_to_array` returns ranges of its input | The most frequent words | 855, 415 |
| `CASE` and `COALESCE` scatter floats directly | Three such aggregates | 781, 396 |

These were not isolated, or their gain was within the noise: merging percentiles of one column, running totals from every fourth prefix,
printing floats and numerics directly and on two threads, and detecting keys that recur in a cycle during a bypass.

The dense `RankFilter` travels as a flag in `maxRank`. A new plan tag would need a new protocol version, whereas an earlier worker reads
the flag as a rank so high that it keeps every row. Below a cached aggregate the filter is off, since states must cover whole files.

With G1, the launcher's workers released memory at each remark and touched it again in the next large query: `unique_groups` went from
435 to about 700 ms, and some queries took several times as long, in system time. `MaxHeapFreeRatio=100` alone still gave 1,649, 565 and
502 ms while the heap grew. With `GCTimeRatio=49` too it gave 512 to 527 ms.

## What did not work

| Attempt | Result |
|---|---|
| Snappy on URLs, with tag lengths precomputed eight at a time, a 64-bit tag table, or separate loops to parse and copy | 0.85 to 1.6 times the present time, and none faster in repeated runs. The chain from tag to tag alone takes 5 ns per element, and the copy 2 ns |
| The same without bounds checks | Within the noise. The guess that instructions bound it was wrong |
| Aircompressor's native and Java Snappy | 1.70 and 1.83 ns per byte, against our 1.01 |
| Hashing text in order of length, or word by word across rows | 20 and 24 ns against 25 at 37 bytes, and slower on short or equal lengths |
| One selection pass per exchange receiver | 4.1 ns per row against 3.1 |

Copying at least 128 bytes per string, so that the copy's branches are predictable, took 8 ns instead of 14 and was kept.
