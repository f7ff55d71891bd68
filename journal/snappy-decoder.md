# Decoding Snappy in Java

## Problem

The first profile of TPC-H at scale factor 10 (four workers, async-profiler, all 22 queries) put 47% of the workers' CPU
in snappy-java, of which 8.5 points were `memcpy`. The expectation had been hash tables; they took 10%.

The files hold keys and prices as PLAIN 64-bit values. Snappy turns each into a literal of two or three bytes and a copy
of five or six, so the time goes to parsing tags, not to moving bytes. The chain from one tag to the next is a load and a
few additions, about 8 cycles. Two tags per value give a floor of about 4 ns per value; memory bandwidth would allow 0.5.

## Options

Nanoseconds per value, best of 40, one thread, 245,760 values of real `lineitem` columns, on a busy machine:

| Decoder | `l_orderkey` | `l_partkey` | `l_extendedprice` | `l_comment` |
|---|---|---|---|---|
| snappy-java | 5.8 | 10.0 | 10.0 | 28 |
| A branch per tag kind, 8-byte copies | 4.1 | 7.6 | 7.3 | 42 |
| A tag table, 16-byte copies | 4.8 | 6.2 | 6.1 | 23 |
| No branch between literal and copy | 5.8 | 9.0 | 9.0 | 25 |
| A short literal and the next tag from one 8-byte load | 4.3 | 4.2 | 4.2 | 28 |

The branch-free variant lost because literals and copies alternate predictably, so the branch cost nothing and removing
it lengthened the dependency chain. The last variant reads two tags per load, and was chosen.

With every bound checked, in a later run where snappy-java took 6.3, 11.1, 11.5 and 31 ns, it takes 6.6, 4.9, 5.1 and
32 ns: 2.3 times faster on random numbers, and level on sorted keys and text. It also pins no array during a collection.

## Measured again, cold

Tables have since moved to LZ4, but imported files and the benchmarks' files are Snappy. The remaining doubt was the cost before
the JIT compiler has reached the decoder. Synthetic pages of 128 KiB, five kinds in turn, in a new JVM on one core without an AOT
cache; the median of three alternating runs on the shared machine:

| | First 1 MiB | 10 MiB | 100 MiB | 1,000 MiB | Prices | Sorted keys | Doubles | Words | URLs |
|---|---|---|---|---|---|---|---|---|---|
| | Process CPU, ms | | | | Warm, ns per byte | | | | |
| Ours | 60 | 110 | 260 | 1,360 | 0.87 | 0.91 | 0.85 | 1.15 | 0.77 |
| snappy-java | 120 | 150 | 270 | 1,440 | 1.53 | 0.79 | 1.59 | 0.65 | 0.48 |

Cold, ours is no slower, because the library must first extract and load its native code. Warm, it wins 1.8 times on random
numbers and loses as much on repetitive text, so an even mix is level. It stays, because scans mostly read numbers. Sending
text pages to the library would gain on such text, but gained nothing on `l_comment`, and would be a second path.

The gain on whole queries was never isolated, because plan changes landed in the same build.

## Loops for 64-bit numbers

In DuckDB's default files of the freight data, the decoder had 185 of the 678 ms of a profile, although it was twice as fast as the library on numbers. There, 97% of the prices are a literal
of one or two bytes and a copy of the other bytes. A loop of its own now merges the two into one store, and the existing loop for ascending numbers moved out of the large method.

The least of 150 runs on real pages, in ns per value, on a busy Zen 5 machine. The library's time in each run shows the noise.

| Column | Before: ours, snappy-java | After: ours, snappy-java |
|---|---|---|
| Ascending ids | 3.0, 10.6 | 1.2, 10.4 |
| Weights | 5.8, 11.4 | 5.0, 9.4 |
| Prices | 6.0, 10.8 | 4.4, 9.9 |
| Skewed 32-bit ids | 5.3, 5.5 | 4.7, 4.9 |
| Codes of 13 characters | 22, 33 | 16, 31 |

We had expected random numbers to take half the time, and they take 0.8 to 1.0 of it beside the library. Predicting five bytes of input per value, to shorten the chain of dependent loads, gained nothing clear,
nor did the loop without branches on 32-bit ids. The first version fell back to the general loop for half of the prices, since that loop often stopped between a literal and its copy.
[simd-kernels.md](simd-kernels.md) has the effect on whole queries.
