# SIMD kernels, and bitmap selections in the scan

**Problem.** Opening, decoding and filtering took half of the query threads' time in the freight workload (226 of 454 ms in one profile), in scalar passes of 0.3 to 1 ns per row.
[The first decision](architecture.md#no-generated-code-and-no-vector-api) had rejected the Vector API, since it is a hundred times slower until C2 has compiled it, and disables AOT class linking.

**Method.** All figures are from a shared AMD Zen 5 machine at load averages of 30 to 90 on 32 processors. Whole queries ran on one one-core worker, over 70 million rows of scale 10:
the 20 templates outside Lookup, weighted to a mean query. The builds of a comparison ran each query alternately on one processor, and all their answers were equal.
A ratio is the median of the rounds, with its quartiles. `bin/benchmark freight templates` was written afterwards, and measures a slice instead.

## Result

With these changes, the dense aggregates and the packed joins, against release 0.6. **The aim of 0.45, or 0.55 with AVX2 or on DuckDB's files, was missed.**

| | Mean query, ms | Ratio |
|---|---|---|
| AVX-512 | 386 to 237 | 0.62 (0.59 to 0.63) |
| Both limited to AVX2 | 392 to 288 | 0.71 (0.70 to 0.76) |
| DuckDB's files | 634 to 439 | 0.71 (0.67 to 0.73) |

`freight templates --workers 3 --skip-old-days --warmup-rounds 6 --rounds 3` on a separate machine gave 510 ms (471 to 547) for release 0.6 and 370 ms (338 to 427) for `2f6e0893`, a ratio of **0.73**.
With AVX2 it gave 504 and 388 ms, or 0.77. Those are three alternating runs each, without an AOT cache. A slice has exchanges, and small dashboards and drill-downs, which gain less.

Each change against its parent, in seven or nine rounds.

| Change | Mean query |
|---|---|
| Bitmap selections, with scalar kernels | 0.985 (0.95 to 1.02) |
| **The same with SIMD kernels, AVX-512** | **0.83** (0.80 to 0.83) |
| The same with both builds limited to AVX2 | 0.90 (0.89 to 0.92) |
| Deltas as 32-bit offsets, merged miniblocks, and levels by words | 0.98 (0.96 to 1.01); not measured with AVX2, for which it was made |
| A join's bitmap filter yields a bitmap | 0.94 (0.93 to 0.95) |
| The 8 KiB block between two pages is read and verified once | 1.01 (0.96 to 1.03): no measurable gain, although it reads fewer bytes |
| A page index that has excluded nothing in eight row groups is read for one in eight | 0.99 (0.98 to 1.01) |
| [Reused page buffers](batch-reuse.md#page-buffers) | 1.00 (0.98 to 1.05) |
| On DuckDB's files: the first version of [the Snappy loops](snappy-decoder.md#loops-for-64-bit-numbers) | 1.04 (1.02 to 1.09), a loss |
| On DuckDB's files: their final version, against the former decoder in the same build | 0.91 (0.90 to 0.98) |

## Loading the module

A worker on one processor, with an AOT cache trained for its options, from its start until it serves. Five alternating runs; the last two rows also have other changes of that day.

| Way | Median and range, s |
|---|---|
| Release 0.6, without the module | 5.4 (5.3 to 8.9) |
| A child `ModuleLayer` | Impossible. `defineModulesWithOneLoader` answers "Class loader must be the boot class loader", and `defineModules` refuses that loader |
| `--add-modules jdk.incubator.vector` | 8.0 (7.0 to 8.9) |
| **`jdk.internal.module.Modules.loadModule`, after the start** | 5.8 (5.6 to 6.2) |

So the only supported way costs a third of the start, and the project pins one JDK release. A JVM without the `--add-exports` of `bin/jvm.options` stays scalar.
The training run of the AOT cache does not load the module, so the cache has none of its classes.

## Waiting for C2

`KernelSwitch` calls each loop on 128 rows until a round allocates nothing, which only C2's code achieves.

| Attempt | Result |
|---|---|
| Call the loops, with pauses, under the usual thresholds | 3.5 s of processor time in an empty JVM. **In a one-core worker it took 188 s:** the compiler takes the hottest method first, and these were the coldest |
| Blocking compilation, which goes first in the queue, at 0.05 of the thresholds | 2.3 s |
| The same at 0.005 and 0.0001 | Five of ten loops allocated for good. A vector that is carried around a loop has an abstract type, and C2 had inlined its calls only by the profiles of the library's methods |
| **The same, with each carried vector cast to `species.vectorType()`** | 0.9 to 1.4 s, and no allocation even under `-XX:-TieredCompilation`. In a worker: 0.4 to 3 s after it serves |

The third row would also have happened by chance in a worker with a long queue, where methods stay in tier 2 without profiles. `KernelsTest` therefore runs once without any.
`dontinline` keeps a caller's compilation from exceeding its limits and allocating where the probe would not see it.

The JVM may discard the code later. A scan repeats the probe at most every 50 ms, when it starts a row group, and returns to the scalar kernels until the loops are compiled again.
No worker in these measurements did. If one does, a query thread may run one row group slowly, and wait once for a compilation. The probe has about 0.3% of the profile.

## The loops

The least of many samples, in ns per value, in the first-level cache.

| Kernel | Scalar | AVX2 | AVX-512 |
|---|--:|--:|--:|
| Unpack 10 bits | 0.34 | 0.08 | 0.05 |
| Deltas of 20 bits, as longs, in runs of 256 | 0.57 | 0.53 | 0.23 |
| The same as ints | | 0.27 | 0.20 |
| Test packed ids of 7 bits; of 10 bits | 0.35; 0.78 | 0.19; 0.75 | 0.10; 0.33 |
| Test a range | 0.55 | 0.15 | 0.07 |
| Bitmap to rows, half of them set | 0.20 | 0.13 | 0.08 |
| Compress ints; longs | 0.43; 0.34 | 0.16; 0.30 | 0.10; 0.19 |
| Insert NULLs | 0.33 | 0.13 | 0.07 |

- The cost is per vector, so longs cost twice as much as ints, and with AVX2 long deltas gain nothing. `DeltaIntegerDecoder` therefore sums 32-bit offsets from a base, compresses those, and widens only the selected ones.
  It does not trust the file's bounds: deltas and offsets below 2^30 cannot overflow, and otherwise it repairs the step from the differences and continues with longs.
- We suspected bounds checks and missing profiles. Disabling the checks gained at most 12% on one loop, and mature profiles nothing.
- `Selection` holds a bitmap, rows, or both. With at least one selected row in 16 (8 with AVX2, 2 when scalar), a decoder unpacks everything and compresses it. NULLs then cost two `Long.compress` per 64 rows.
  Any step of the filter can now be tested on packed ids, not only the leading ones, and deleted rows are one more bitmap.
- Operators still receive today's vectors. A `DictionaryVector` already has validated 32-bit ids, so no new type was needed.

## What remains

In a profile of 289 ms with most of these changes and the dense aggregates, scans had 148 ms.

| Part | ms | Next step |
|---|--:|---|
| System calls, the second copy and checksums | 54 | In the kernel, 60% is the copy from the page cache and 20% its lookup. Only mapped files would avoid both, and page faults would bypass the disk queues. `preadv2` cannot write to the heap |
| SIMD loops | 42 | Fuse unpacking with compression; use byte lanes for ids of up to 8 bits |
| Page headers | 3 | A parser without Thrift's objects |
| The rest | 49 | No method has over 3 ms |

On DuckDB's files, Snappy alone still costs about as much as the whole scan of Nyala's files. Its tags form one chain of dependent loads; decoding two pages in one loop was not tried.
Zstandard already uses its library, and was not measured. Floats are still compared by a scalar loop, and ARM processors with 128-bit vectors stay scalar.
