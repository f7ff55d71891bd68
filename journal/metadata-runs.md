# Runs of the metadata benchmark

`bin/benchmark metadata`, with the cluster and method of [the manual](../docs/metadata.md#measurements). This page has the
commit, the target and the load average of each figure.

One run of commit `60ebb9f`. The rows marked * are from `0a297e7`.

| | Required | Measured | Load |
|---|---|---|---|
| Bytes per worker to add a column to the largest table | 1 KB | 56 B | |
| Bytes per worker to drop that table * | 1 KB | 45 B | |
| Bytes per worker to add a partition to it | 1 KB | 174 and 195 B | |
| Sync ALTER with 20 workers frozen | p99 500 ms | p50 27 ms, p99 116 ms, of 100 | 68 |
| With sync off, from sending ALTER until the last worker has applied it | p99 2 s | p50 50 ms, p99 143 ms, of 100 | 78 |
| A worker frozen through 10,000 changes | From deltas | 1.1 s, from deltas; the others' delay was at most 173 ms | 118 |
| Health service paused for 10 s and 60 s, and restarted | No false death or failed query | None; query p99 237 ms | 90 |
| One worker killed or frozen, until marked dead everywhere | 10 s | 0.7 s, 4.9 s | 100 |
| 50 workers killed or frozen at once | 10 s | 1.6 s, 4.9 s; query p99 6.0 s and 4.6 s, their return included | 120 |
| Health service down for 5 minutes * | No failed read | None of 18,252, p99 193 ms. A write took 43 ms | 54 |
| Catalog down for 5 minutes * | No failed read | None of 18,267, p99 138 ms | 48 |
| Both down for 5 minutes | No failed read | None of 19,176, cold tables included, p99 216 ms | 105 |
| A write without the catalog | Refused within 15 s | `57P03` after 9.2 s. Writes resumed 12 s after the replicas' `start-node` | 160, 112 |
| Sync ALTER sent as the catalog leader is killed or frozen | | At most 1.8 s and 2.4 s, of 3 | 140 |
| A coordinator frozen through a sync write, woken without the catalog | Sees the write | Sees it | |
| Metadata on a worker's disk, per partition | 100 B | 16.0 B | |
| Live heap of a whole worker, metadata included | 64 MB | At most 35 MB, of 3 | |
| Idle worker after start: private memory, threads, share of a core | 300 MB, 60, 2% | At most 140 MB, 21 and 1.3%, while it takes its inventory | 118 |
| The same after all of the above | | At most 256 MB, 24 and 0.4% | 99 |
| `start-node` until the worker answers a query | 10 s | At most 6.4 s, and 7.6 s with both services down, of 5 | 172, 132 |
| The same without the health service, or without the catalog * | 10 s | At most 5.1 s and 3.9 s, of 5 | 97, 73 |
| Planning a one-partition query on the largest table, after 2,000 others | 5 ms | p50 1.06 ms, p99 3.9 ms, of 1,000 | 94 |

The times until a death is known include polling `/metrics` on all workers. Shares of a core are over four windows of 10 s.
These workers compile with C1 only. One with C2 planned in p50 1.11 ms and p99 7.4 ms after 2,000 queries, and in 0.41 and
1.14 ms after 19,000. Without the launcher's own JVM, a worker answers 2.1 to 2.5 s after its start, at load 29.

`--steps GROWTH` runs one catalog replica and one worker's metadata in one JVM, with 12,000 tables and a twentieth of the
partitions in the largest. One run, at load 88 to 121:

| | 2 million partitions | 20 million partitions |
|---|---|---|
| Load | 60 s | 96 s |
| Sync ALTER of the largest table | p50 6.4, p99 63 ms | p50 4.4, p99 29 ms |
| Begin and commit one more partition | p50 11, p99 69 ms | p50 8.1, p99 46 ms |
| Worker: load its metadata, heap, disk per partition | 0.3 s, 6.2 MB, 16.3 B | 1.1 s, 7.7 MB, 17.1 B |
| Catalog: restart until it serves, heap, disk per partition | 0.5 s, 10.2 MB, 33.9 B | 0.8 s, 9.8 MB, 33.6 B |
