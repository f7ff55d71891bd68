# Parsing a load in parallel

One thread of the client parsed CSV, and one thread of the worker parsed the result again. An earlier attempt handed parsed rows to other
threads and gained nothing (client-paths.md). Now the serial threads only find record boundaries, and hand over raw text.

| Stage | Serial | Parallel | In flight |
|---|---|---|---|
| Client, CSV | Decoding, and a search from quote to quote | Parsing, conversion and type inference of chunks of 256K characters | 24 chunks |
| Worker, text and binary | Finding row ends, 8 bytes at a time | Splitting fields and casting, per batch | 8 MiB of input |
| Worker, Parquet | Spooling | Decoding, validating and converting, per column | Two steps of 4 MiB |

Parquet is divided by column and not by row group, because interleaved row groups would destroy the order that bounds depend on.
A worker reads ahead only while its spool has input, so a stalled client holds no decoded batches.

The client's search repeats part of the CSV library's grammar. The alternative was to cut at any line break, and parse two chunks again
if the first ended inside quotes, which is serial for files with many multi-line fields. A wrong cut is loud, since the chunk before it
has an open quote, and a random test compares chunked with whole parsing.

All CSV files of a load now share one `COPY`. Each used to be a write of its own.

**Figures.** 4.5 million shipments, 578 MB of CSV, three workers, on a shared machine with a load average of about 30. A warm `COPY` took
1.8 s with 16 s of the cluster's processor time, `nyala load` 5 s, and the same rows from 39 Parquet files 2.4 to 6.1 s. The previous code was not
run on this input. With `--create` the load took 18 s under a 64 MB young generation, and 9 s under 512 MB with the parallel collector; the
launcher now gives 192 MB. A sixth of that profile was regular expressions that checked timestamps, which plain ones now skip. On the worker,
the table's statistics are now the largest cost of a Parquet load.
