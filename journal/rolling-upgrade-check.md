# Upgrading from 6b86ebf8 under load

`docs/operations.md` promises an upgrade without a full stop, so it was run on real processes at 2d148c09: four workers and three catalog replicas, with
`compaction-delay = 3s` and `deletion-grace-period = 20s`. One client per worker inserted rows, read them back through a view, and created, updated, renamed and
dropped tables. Each read had to contain every row that was acknowledged before it, once. A backup was taken by the old release, and one with `--keep 1` by the new.

| Upgrade | Acknowledged inserts | Lost, duplicated or wrong | Errors on running workers | Load average |
|---|---|---|---|---|
| One node at a time, workers first | 2,140 | 0 | 0 | 111 |
| One node at a time, catalog first | 2,041 | 0 | 0 | 160 |
| `kill -9` of all nodes under load, then the new release | 295 | 0 | 0 | 129 |

Each row is one run. No worker logged a fork, and no replica had an alert. The workload used no `approx_count_distinct`, which another tester found wrong in a mixed cluster (answer-16).

A model tester's `rolling_upgrade_under_load.py`, which also compares a set of queries after each node, passed at 15db1064: workers first, 1,385 acknowledged writes, load average 134, one run.
