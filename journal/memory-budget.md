# One budget, and a collector that does not look like a failure

**Problem.** Six classes each took a share of the heap, 114% in all, and inboxes, COPY buffers and protocol messages took none. 64
concurrent COPYs, or 70 stalled ones, filled a 1 GB heap, and the worker was declared dead.

**Quotas, not partitions.** Fixed partitions would be simpler, but would take about half of the pool from operators for buffers that
are usually empty. Each kind of buffer has a limit and is charged to the one pool. The pool never evicts a quota, since it has many owners.
The footer and import caches are in a lower module and bound themselves, so the worker copies their size into a quota once a second.
A listener would take the pool's lock whenever a file is opened.

## COPY

| Option | Objection |
|---|---|
| Stream under a permit | A dozen stalled clients block every large query |
| Stream, and revoke the buffers | 70 clients that resume together each pin a decoder and windows, and cannot be restarted |
| Spool the whole input first | No overlap with the client, and a 1 TB load needs 1 TB |
| **A 64 MiB ring on disk; a write ends when the ring runs low** | More files after a stall: 15 instead of 6 for 230 MB with two stalls |

The ring is a `RandomAccessFile`, because cancelling an attempt interrupts its reader, which would close a `FileChannel` for the retry too.
Decoding left the virtual threads, whose few carriers also start short queries.

**Wide Parquet files.** A reader holds a page, its compressed form and a dictionary per column: 1.2 GB for 400 columns written by
pyarrow. Reading slabs of rows one column at a time needs no disk, but decodes each 1 MB page about 20 times (estimated). Columns
are instead decoded once into a spool file. The writer also allocated a full page per column up front, 196 MB at 1,500 columns.

## Collectors

Three concurrent queries with state of small objects (a sort and a running sum of quotients, and `array_agg` of text), on one worker with
four processors. With a 9 GB heap and 30 million rows, for 30 s, one run each on a busy machine:

| Collector | Longest pause, s | Full collections |
|---|---|---|
| Parallel | 3.4 | 4 |
| G1 | 2.0 | 2 |
| G1, marking from 30% with two threads, 20% reserve | 2.2 | 2 |
| ZGC | Not logged; 673 allocation stalls, and none of the queries finished, where two did with the others | 0 |

**The wrong guess** was that G1 alone avoids full collections. One marking cycle took 5.9 s, and the heap filled meanwhile. A full
collection costs about 2.2 s per GB of live objects per collector thread, so the default pool is also limited to 1.5 GiB per processor.
That leaves a large heap mostly free, which gives marking time to finish.

| 30 GB heap, 100 million rows, 45 s, idle machine, three runs each | Longest pause, ms | All pauses, s |
|---|---|---|
| Parallel, pool of 15 GB | 881 to 1,880 | 12.1 to 21.8 |
| **G1, pool of 6 GB** | 252 to 921 | 6.4 to 11.3 |

Neither was declared dead in these runs, and the two changes were not measured apart. G1 used 10% more processor time at the median.

## Pre-touching made a 30 GB worker look dead

Those runs used the launcher's options. `nyala worker` also had `-Xms1g -XX:+AlwaysPreTouch`, meant for the first gigabyte, but the option applies to
every expansion, and G1 expands within a pause. With it, a sort of 20 million rows grew the heap from 2.8 to 8.4 GB in a pause of 7.1 s, and to 17 GB in
one of 12.4 s, and the worker was declared dead. The option cannot be changed at run time, so G1 no longer gets it.
