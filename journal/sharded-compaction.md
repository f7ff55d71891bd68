# Sharded compaction that follows changes

## Problem

- The planner grouped only adjacent manifest entries, but each manifest is sorted by itself. Eight loads into 600 partitions left all 4,800 files.
- One worker compacted a whole table, chosen by the table id modulo the worker count. A membership change moved nearly all tables.
- Every round decoded every file of each changed table.
- A file waited for two rounds, 5 to 10 minutes by default. On 250 workers, 128 writers left 28,634 files.

## Options

Only the chosen options were built. The figures in this section are computed.

| Decision | Chosen | Rejected |
|---|---|---|
| Unit of ownership | 16 hash shards per table, each assigned by rendezvous hashing | Single partitions: all 250 workers would read every new manifest. And each node re-encodes a manifest for each commit that removes one of its files, which would be 250 times per round instead of 16. Key ranges would touch fewer manifests, but give the newest day to one worker |
| Finding changes | Compare the manifest lists by blob identity. Keep a partition hash and an index per candidate, and a count per partition | Reading deltas needs a second path for a worker that receives a whole snapshot. Decoded entries would take about 150 bytes per small file |
| Early trigger | Small files of 64 different writes in one partition | A count of files would also rewrite one import, or a partition that is overwritten regularly |
| Early input | The smallest files, such that the result has four times the rows of the largest. A row is then rewritten at most 9 times before its file has 100,000 rows, apart from selections that the size limits split | All small files: quadratic. After 50 merges each row would have been written 25 times; the test bounds it at 4 |
| Long delays | A `compaction-delay` above the default turns early merges off | Scaling the early interval with the delay would still merge files that the user expects to stay |

A round still merges all small files of a partition, so it adds at most one rewrite per `compaction-delay`.

Merges of unsorted tables are now batched like sorted ones. After each commit a round pauses for 20 ms per available worker, and for 2 ms per added file and
worker that may share the table. Early merges run on their own thread, so a long sort does not delay them, and have no pause, since each follows 64 other writes. They skip
the files that a round has planned, locked files, and the files of a failed merge, so one damaged file does not block newer ones.

Workers of the previous release would ignore their shards, so the old assignment applies below feature level 6.

## Measurements

Three workers with 1 GiB each and one catalog replica on four cores, with default settings. 32 sessions insert single rows into four partitions. One run each, on a
shared machine with a load average of 23 to 59 before and 88 to 118 after, and on builds that also differ in other changes. So the commit rates are not comparable,
and the cost to writers is unknown. Count and sum matched the acknowledged rows, and no insert failed.

| Seconds | Before: commits | Files | After: commits | Files |
|---|---|---|---|---|
| 10 | 1,218 | 1,185 | 1,091 | 272 |
| 20 | 4,002 | 3,987 | 2,888 | 258 |
| 30 | 7,776 | 7,752 | 5,780 | 225 |
| 40 | 12,578 | 12,543 | 8,968 | 266 |
| 50 | 17,021 | 17,003 | 13,511 | 476 |
| 60 | 22,855 | 22,847 | 18,584 | 404 |

A full scan then took 1,175 ms the first time and 200 ms the fourth; now 107 and 54 ms.

The planner alone, in thread processor time: 100,000 partitions of one small file each, all shards on one worker, and a new file in 10 partitions before each of 41 rounds.

| | Before | After |
|---|---|---|
| First round | 140 ms | 114 ms |
| Median round | 11.2 ms | 2.4 ms |

A round with a mergeable partition still compares the stored hash of each of the worker's candidates in that table.

## One busy partition

At 250,000 rows/s into one partition, its owner would download and encode every row and send three copies: by the fleet's cost per byte, more than its core. So write ids are cut into windows of 128.
If 16 writes of a window give a partition a file that is no longer small, the window belongs to shard (partition hash + window) mod 16, and the partition's owner skips its files. Both derive that from
the last manifests, without a message. Windows of 64 would qualify for at most three busy partitions, and windows of 256 occupy a worker for seconds. The gain was not measured by itself.

Beside one `MERGE` a second, the fleet's dashboards used 17 workers instead of 10, and the slowest queries 71: up to 63 small files per day lay on different workers. From 32 workers on, 16 writes now start a merge. With 8, writes to many
partitions could cause twice as many merges as commits. Placing a writer's small files on the same three workers was rejected, because every lookup of files that an index does not cover yet would go there.

## Not done

- One thread per worker runs all early merges, so 16 threads bound the rate for one table. That bound was not measured.
- Writes that are spread over many partitions leave up to 63 files in each until a round merges them.
