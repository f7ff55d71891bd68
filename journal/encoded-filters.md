# Filters on bit-packed ids

**Problem.** A filter on a dictionary column allocated an array, unpacked the ids, validated them, inserted NULLs and selected the rows. That took about an eighth of the freight workload's query threads.

| Loop over 7-bit ids, alone | ns per row, best / median |
|---|--:|
| Unpacking, plus selection by id | 0.83 / 1.11 |
| One table lookup per id, into a bitmap | 0.72 / 0.88 |
| **One lookup per two ids** | 0.35 / 0.40 |
| Turning a bitmap with 75% set bits into rows, bit by bit | 0.63 / 0.74 |
| **The same, four bits per iteration** | 0.39 / 0.45 |

A table covers up to 14 bits: four ids of up to 3 bits, or two of up to 7. Unlike arithmetic on packed words, it serves any condition and an unsorted dictionary, and a negative entry
validates the ids. NULLs cost one `Long.expand` per 64 rows, so a slow implementation of it matters little.

Matching uses copies of a page's decoders, so the column can still be read for the passing rows. Two conditions on one column cannot both be matched, since those copies only move forward.
The first version tried, and the sensor suite failed with "a page ends before its last value".

[batch-reuse.md](batch-reuse.md) has the gain per template: up to 36% where few rows pass, and none where most pass or the column is also an output.
