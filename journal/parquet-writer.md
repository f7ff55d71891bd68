# The Parquet writer and its encodings

**Problem.** Scans are the engine's main cost, and the writer decides what they decode. The first writer drove
parquet-java column by column (commit 06c38e3), with Snappy on every chunk. A profile of TPC-H had 47% of all worker CPU in
Snappy, mostly on pages of plain 64-bit integers.

**Method.** 520,192 rows of TPC-H `lineitem` (16 columns) on one thread; the least thread CPU time of 5 to 300 runs. The
machine was shared and heavily loaded, and repeated runs differed by up to 30%. Reads include `pread` and block checksums.

| | parquet-java 1.18 | Own encoder | DuckDB 1.5.1 |
|---|---|---|---|
| Write, ns per row | 794 | 395-421 | 681 |
| Size, bytes per row | 35.3 | 28.8 | 34.7 |
| A 1,000-row file, warm | 1,645 µs | 544 µs | |
| The first such file in a new JVM | 541 ms | 153 ms | |
| Read the 15 columns other than the comment, ns per row | 34.7 | 15.9 | |
| The same for a random 2% of the rows | 24.1 | 6.6 | |
| Open a cached 1,000-row file and read 4 columns | 33 µs | 16 µs | |

What each rule gained, in ns per value read:

| Rule | Column | Before | After |
|---|---|---|---|
| Integers without a dictionary are `DELTA_BINARY_PACKED`, uncompressed | `l_extendedprice`, `l_partkey` | 9.7, 7.6 | 2.0, 1.5 |
| A dictionary of numbers has at most 4,096 entries; beyond that, deltas | `l_orderkey`, `l_suppkey` | 3.7, 2.3 | 1.2, 1.4 |
| A repeated run needs 64 values, not 8, and bit-packed ids are not compressed | `l_linestatus`, `l_linenumber` | 1.7, 1.9 | 0.8, 0.8 |
| None applies: unique text is still plain and Snappy | `l_comment` | 41 | 35 |

DuckDB reads the new files faster too: 5.0 against 12.5 ns per row for a maximum over `l_extendedprice`.

**Decision.** Our own page encoder, over the Thrift structures of parquet-format. It makes each choice after it has seen the
whole chunk, which parquet-java's streaming writer cannot, and it removes the compile-time dependency on Hadoop. The cold
cost matters as much as the warm one, because each of 250 workers writes only now and then. The price is about 700 lines,
and the risk of files that others cannot read: tests have DuckDB read every type and every bit width, and pyarrow 25 read the
`lineitem` file with page CRC verification on.

A later review kept the writer, on the figures above and without repeating them. Its reasons still hold: parquet-java chooses
an encoding before it has seen the chunk, and a single-row INSERT pays the fixed cost of a file. The review
found one departure from the format in the writer, the missing legacy annotations of local times.

**The codec.** After that, text was the one kind of column that we read more slowly than DuckDB. On one page of 16,384
values, in ns per value (and compressed size):

| Text | Snappy in Java | Native Snappy | Native LZ4 |
|---|---|---|---|
| `l_comment` | 50 (43%) | 51 | 13 (45%) |
| A prefix and a random number | 83 (48%) | 71 | 13 (53%) |
| URLs | 42 (17%) | 25 | 6 (18%) |

The files of tables therefore use `LZ4_RAW`. Trino 483 refuses that codec, so the writer keeps Snappy for files that are
meant for other engines, such as those of the benchmark generator. Zstandard was not tried.

**A wrong guess.** Gathering the table's statistics cost 292-416 ns per row, nearly as much as encoding. A cache of recent
values in front of the HyperLogLog sketch should have removed most of that, and left 239-253.

**Still open.** The JMH benchmark ran twice, both times at a load average near 150, and single cells moved by up to 2.7x
between the runs with no change to their code. One gap showed in both: unique text in a Snappy file takes 1.5-1.6 times
DuckDB's time. The codec change took our own file of such text from 105 to 68 ns per row.

## Beside DuckDB

These figures are from a shared 32-core AMD EPYC at a load average of 50 to 230. Repeated runs there differ by a factor of
two or more, so they show rough ratios only.

`bin/benchmark parquet` reads and sums, or writes, one column of 1,048,576 rows on one thread. Each cell is the wall time
in ns per row, Nyala / DuckDB, from one run. Nyala's reads include the block checksums.

| Column | Read DuckDB's file (Snappy) | Read Nyala's file | Write |
|---|---|---|---|
| Sorted `bigint` | 8.3 / 10.7 | 4.1 / 7.5 | 46 / 107 |
| Random `bigint` | 20.6 / 13.2 | 8.9 / 8.2 | 38 / 82 |
| `bigint` with 10% NULL | 20.3 / 23.3 | 16.4 / 17.9 | 53 / 120 |
| `numeric(12,2)` | 15.1 / 12.8 | 9.3 / 8.2 | 38 / 50 |
| `double precision` | 3.9 / 8.2 | 13.3 / 9.7 | 48 / 40 |
| 2,500 distinct integers | 4.4 / 8.7 | 17.0 / 10.3 | 33 / 40 |
| 40 distinct texts | 2.9 / 7.4 | 8.1 / 11.9 | 72 / 123 |
| Unique text | 115 / 77 | 68 / 50 | 250 / 275 |

The next table is for 2 million generated rows with the 16 columns of TPC-H's `lineitem`, on three workers with 1 GiB heaps and
three replicas: the median of three runs, each after a restart. The CPU time is that of the client and all workers, JVM
start-up and JIT compilation included. DuckDB copies the same input to one Parquet file on four threads, in a running process.

| Statement | Wall time | CPU time | DuckDB's wall time | DuckDB's CPU time |
|---|---|---|---|---|
| `CREATE TABLE AS`, the first query | 2.1 s | 9.3 s | 0.56 s | 1.6 s |
| `CREATE TABLE AS`, the second | 1.8 s | 7.2 s | 0.56 s | 1.6 s |
| `nyala load` of 86 MB of Parquet | 5.1 s | 10.1 s | 0.56 s | 1.6 s |
