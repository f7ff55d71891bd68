# The promise check of release 0.5

The [history checker](history-checker.md) predates most of release 0.5. So a model tester who wrote none of the code listed the promises of the brief and the docs,
recorded what clients sent and received while nodes and single disks failed, and checked that record. The harness is a set of Python scripts that needs root; it is not in the repository.

No run had a wrong, stale, repeated or lost result. Two bugs failed statements needlessly, and are fixed:
[catalog-605](bugs/catalog-605-leader-with-blocked-reads.md) and [lake-606](bugs/lake-606-download-fails-with-one-disk.md).

## Promises and rules

P1 to P6 and F1 to F3 are those of [the guarantees](../docs/guarantees.md), which restate the brief's.

| Promise | Reported as a violation |
|---|---|
| P1 | A result that matches no state of the model; two results of one version that differ, `AS OF` included; half a transaction |
| P2 | A read that lacks a write which was acknowledged before it began, with either `sync_mode`; such a write missing after a final power loss of all nodes |
| P3 | A falling version or state in a session, which `min_metadata_version` carries between workers |
| P4 | A start message after the receiver's death in one worker's log. A statement of over 15 s per fault, up to three; 30 s more for a blocked disk, and 15 s more for a write that takes locks. A paused coordinator is exempt |
| P5 | A failed read while only services have faults |
| P6 | An error without a fault, or of a kind that no fault explains; a read that fails for one other worker or one storage disk; a write that fails for those and one catalog replica; a node that exits; no recovery within 75 s; a file without three identical replicas at the end |
| F2 | A new incarnation of a worker while only services have faults, as in a 10 s pause of the health service |
| A failed write changes nothing; labels and producers give exactly once | A failed or rolled back write that is visible; a write that is stored twice or in part |
| Upserts, `MERGE` and deletion vectors | A count, sum or looked-up row that differs from a replay of the writes |
| Rollups, indexes and the query cache never change a result | The rules above, with each on and off; coverage below 1 at the end |
| An external table shows its last refresh | The rules above, with `REFRESH TABLE` as the write |
| Policies and column grants | A hidden row in a result; a policy older than the last acknowledged `ALTER POLICY`; a refused column that is returned |
| Resource groups | More queries at once than `max_concurrent_queries`, times one plus the faulty workers; a query above `max_scanned_bytes` that succeeds |

Not checked: F1, F3 and the brief's scale, which need [a fleet](fleet-release-0.5.md); Iceberg, materialized views, retention, backups, upgrades, worker removal, foreign disks, TLS and the weights of groups.
No client is cut off from its worker, so [commit-52](../docs/known-issues.md) cannot occur.

## Method

- **Cluster.** Six workers (five in runs 10 and 11), three catalog replicas, the health service and MinIO, on four cores of a shared machine, with C1 only. Each node has a network namespace.
  Each disk is an ext4 image, and a worker has one for metadata and two for storage. Compaction runs every 6 s, and repair starts after 8 s.
- **Load.** 33 sessions. Sixteen write: streaming inserts, producers, `COPY` and `INSERT ... SELECT` under labels, transactions, upserts, `MERGE`, `UPDATE` with `DELETE`, refreshes, `ALTER POLICY`, and `ALTER TABLE` with `INSERT OVERWRITE`.
  The tables have 1.1 million and 160,000 rows at first, two indexes, and four declared rollups, one of them over a join. Each writer's state after n steps is a function of n, so every read has an exact set of allowed results.
- **Faults.** Rounds of up to three that overlap, for 2 to 14 s, and 38 s for some blocked disks. Nodes: kill, SIGTERM, pause, power loss, old and empty disks. Links: partitions in one or both directions, resets and 30% loss.
  Single disks: EIO, ENOSPC, EROFS, failing fsyncs, blocked calls, flipped bytes, a remount and a replacement. At most two workers lose data at once. A run takes about 400 s.
- **Controls.** The checker found 84 of 84 violations of 28 kinds that were planted in the record of run 3. At first it found 83: one plant lowered the version of a session's first read, which is no violation, so the plant was corrected.
  With `fsync` disabled, a catalog replica did not start after the power loss, and the run failed.

## Runs

| Seed | Commit | Load average | Faults | Successful reads | Acknowledged writes | Reported |
|--:|---|---|--:|--:|--:|---|
| 2 | `1393e3da` | 64 to 95 | 33 | 6,973 | 3,824 | 12 writes failed: catalog-605 |
| 3 | `1393e3da` | 54 to 92 | 30 | 7,139 | 4,487 | Nothing |
| 5 | `cdcc7b02` | 31 to 88 | 27 | 6,561 | 4,428 | 1 refresh failed: lake-606 |
| 6 | `cdcc7b02` | 60 to 113 | 26 | 6,352 | 4,030 | Nothing |
| 8, disk faults only | `57cbd662` | 45 to 66 | 21 | 7,597 | 4,788 | Nothing, after the change of a rule below |
| 9 | `57cbd662` | 53 to 82 | 25 | 4,381 | 2,572 | 1 statement over 15 s |
| 10 | `57cbd662` | 133 to 177 | 25 | 3,480 | 1,811 | 6 statements over 15 s |
| 11 | `57cbd662` | 41 to 93 | 30 | 5,100 | 3,799 | Nothing |
| 12, after the last code change | `529eeb42` | 19 to 43 | 32 | 6,890 | 4,184 | Nothing |

Seed 1 was a short trial of the harness, and seed 7 the control without `fsync`. Seed 4 blocked each catalog replica's disk for 16 s after the fix of catalog-605: both leaders stepped down, and no write failed for it.

## Reports that led to no fix

- **Run 9.** A read failed after 15.1 s on a coordinator that was cut off with two other workers. It had begun new attempts after 3.6 and 9.4 s, so P4 held as the guarantees word it. The brief's "fails within 15 seconds" was missed by 0.1 s.
- **Run 10.** All six followed one power loss of three of five workers, while a test suite shared the four cores, and those workers needed 20 to 35 s to start. Five succeeded after 15.5 to 29 s, and a refresh failed after 16.1 s.
  Overload is the likely cause, but that was not proved.
- **Two rules were wrong, and were changed after they had reported.** 40P01 is accepted where a `MERGE`, or an `UPDATE` before an upsert, overlaps an upsert of the same files. XX001 is accepted on a worker whose metadata disk returns EIO, as
  [documented](../docs/recovery.md#disk-errors-and-corruption); in run 8 that failed nine statements within about a second. Three sessions give up after 4 to 6 s to create unknown outcomes, and their timeouts do not count as errors either. A second reader compared the three exemptions with the docs. They cover only errors, and a write that timed out still counts as unknown; the one for 40P01 tests for an overlap, not for a cycle.
- **A misleading message.** While a worker's metadata disk blocks, its own statements fail after 12 s with 57P03, and the message blames the catalog and the witnesses. Other coordinators are unaffected.
