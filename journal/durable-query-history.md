# A durable query history

**Problem.** `system.queries` ends after 500 statements per worker, or a restart. A history must delay no query, and add under one commit a second at 250 workers.

| Option | Why not, or why |
|---|---|
| Local files that a query gathers from all workers | A lost or dead worker takes its history along, and every query reads all of it on one coordinator |
| Each worker commits its own records | At one commit a minute, 1,000 workers add 1.44 million files a day |
| Workers push to collectors, under load labels | Labels never expire. A collector also needs buffers, and a protocol for its own failure |
| **One worker pulls from all, with a watermark per worker** | Chosen. The request is also the acknowledgement, and the collector has no state |

**Recording.** A session only adds a `FinishedQuery` to a queue. Its row still changes: workers report late, and a commit can fail. `LogRecorder` therefore encodes it after 1 s, or once its transaction has ended, into segments of 256 KiB.
An implicit commit now runs under the row of its last statement. It had a row of its own, a `COMMIT` that nobody sent, and the write was counted as a success before it.

**Loading.** Workers take turns of 15 rounds by the clock. A round reads the watermarks from a fenced snapshot, and asks each worker for its later segments; the worker deletes the earlier ones. The commit replaces the
watermarks only if they are unchanged, so two collectors, or a commit with an unknown outcome, load nothing twice. A sequence is the time in microseconds, but above the watermark: a counter would restart with an empty disk,
and a disk that returns from the past has only segments below the watermark. The watermarks are a cluster extension, since a table's would enter the undo log. Computed: about 20 bytes per worker, sent twice per commit.

**Reading.** The rows are in an ordinary table, which is replicated, compacted, pruned and backed up like any other. Name resolution skips its schema, `pg_log`, and `QueryHistoryScan` replaces the system table by a scan of it.
For other roles than superusers that scan has a filter and masks, behind a security barrier. A stored view would have needed a change at every release; the collector instead adds the columns that `QueryRecord` has gained.

**Expiry** takes the earliest date that any worker reports, so that one clock in the future does not drop the whole history.

**For another log,** such as an audit log: define a message and a `SystemLog`, and call `SystemLogService.openLog`. A record that must exist whenever its change does cannot take the spool. It has to be a row that the
changing transaction adds to the log's table, which `SystemLog.createBatch` builds.

**Cost.** Two clusters of two workers, each on two cores of a shared machine (load average 50), with `pgbench -R 500` on one cached aggregate; one run of 40 s after 65 s of warm-up.

| | Processor time of the workers per statement | Mean latency | Metadata versions |
|---|--:|--:|--:|
| Recording | 0.79 ms | 1.29 ms | 4 |
| `query-history-days = 0` | 0.74 ms | 1.21 ms | 0 |

The 45,188 rows took 17 bytes each, and a grouping over them 39 ms. Larger clusters were not run; a round has one commit per 32 MiB of records, whatever the number of workers.

**Under faults.** Four workers ran 15,648 statements with a round every 0.4 s, while each was paused for 7 s, the catalog was killed, one worker stopped and one was killed. No row was doubled. The only
missing ones were 93 of the killed worker, about its last second. A backup restored all rows into a new cluster, which went on recording.

**Tests.** `QueryHistoryTest`. The clusters of other tests do not record, since they count files and versions.
`HistoryRunTest` and `RollingRestartTest` also passed once with a round every 3 s. One earlier reproduction script, of a backup that compaction outlives, fails with the default settings: its set-up waits for
an exact number of Parquet files on all disks. It passes with `query-history-days = 0`.
