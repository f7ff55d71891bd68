# The promise check of 0.6

A model tester that wrote none of the product recorded clients on 7389761f, with [its own checker](../testing/checker/README.md), on four cores of a loaded machine.
No read was wrong or stale, and no acknowledged write was lost. Each kind of fault ran only a few times. Its three bugs, commit-1120 to 1122, came from reading the code, and the checker's short requests show none of them.

| Run | Workers | Faults | Reads | Acknowledged writes |
|---|--:|---|--:|--:|
| 1, the earlier checker | 6 | Kills, partitions, old and empty disks, a removal | 5,360 | 4,673 |
| 2 | 3 | Power loss of a worker, on ext4 images | 440 | 532 |
| 3 | 6 | `recover --powered-off`, and `--without` after a power loss | 1,036 | 1,220 |
| 4 | 5 | 0.5 beside 0.6, with catalog restarts and pauses. One node was never upgraded | 4,098 | 5,425 |
| 5 | 5 | A whole rolling upgrade from 0.5. The feature level rose to 7 under load | 3,524 | 5,688 |
| 6 | 6 | Four power losses, "The worker's history" of a fork, an emptied catalog replica | 1,234 | 1,066 |
| 7, with `compaction-delay = 2s` | 3 | Cut clients, connection resets, short pauses | 5,859 | 5,698 |
| 8 | 5 | Three worker removals, short pauses and partitions of most witnesses | 2,466 | 3,168 |

- Run 3 ends with FAIL for two defects of the checker, both fixed: a labelled retry changed its protocol and so its text, and a fault connected before its worker served. It has no final reads.
- "The cluster's history" of a fork recovered once, but that run stalled later and its record was not checked. The cause was a blocking connect that held the GIL. The earlier checker has the same call.
- A catalog replica cannot be removed, so the checker replaces it with an empty one.
- The checker detected 56 of 56 planted violations (28 plants, twice) in each of two records. It allows fewer SQLSTATEs than the earlier one, and has a new rule for three replicas after a recovery.
  One rule is wider: the limit of 15 s applies to each statement of a request. `mypy --strict` passes.
- G25 held without the health service: two holders restarted with empty disks during a transaction, and all three had the file after `COMMIT`.

## Long requests, TLS, backups and exports

Another model tester extended the checker, and ran it on 03e53691, on five saturated cores at a load average of 50 to 155. No record has a wrong, stale, lost or repeated result.

| Run | Workers | Workloads and settings | Faults | Reads | Acknowledged writes | Restored backups | Iceberg snapshots | Violations | With the [stricter rules](#stricter-rules) |
|---|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | 6 | `main`, TLS, the default schedule | 20 | 5,435 | 5,625 | 0 | 0 | 2, false | 1 more |
| 2 | 4 | All, long requests | 2 | 426 | 653 | 2 | 2 | 0 | 3 |
| 3 | 5 | `bulk`, `ordering`, `backup`, long requests, `deletion-grace-period = 45s`, a removal | 8 | 159 | 2,674 | 8 | 0 | 2, false | No more |
| 4 | 6 | All, TLS, long requests, a rolling restart | 19 | 4,950 | 9,955 | 9 | 30 | 0 | 0 |
| 5 | 6 | All, TLS, long requests, the remaining kinds of the default schedule | 34 | 5,014 | 10,122 | 15 | 49 | 0 | 4 |
| 6 | 5 | All, from 0.5 to level 7, with one downgrade and two removals | 28 | 4,200 | 10,005 | 12 | 48 | 0 | 0 |
| 7 | 4 | `bulk`, `spill-threshold = 1m` | 15 | 443 | 412 | 0 | 0 | 0 | 0 |
| 8 | 3 | `ordering`, pauses of two workers | 3 | 0 | 448 | 0 | 0 | 0 | 0 |
| Total | | 5,361 trials of `ordering`, 1,122 writes of `bulk` | 129 | 20,627 | 39,894 | 46 | 129 | 4, false | 8 more |

- "All" is `main`, `bulk`, `ordering`, `backup` and `export`. Most kinds of fault ran once. Only runs 1 to 5 together cover the default schedule, and ten faults of run 4 are the restarts of its rolling restart.
- No run used `--loop-disks`, so no power loss discarded an unsynced write. Run 4 was terminated, and has no final reads.
- The four false violations expected the repair of unread replicas within 90 s, but the first scrub starts after 10 minutes. The fault `worker_file_damage` now puts them back.
- Run 6 ran no unions, even after the upgrade. That defect of the checker is fixed, but the fix has not run.
- The tester found commit-1500 by reading the code. Only 3 changes of `ordering` ended with 40003, so the checker did not show it.
- The checker detected 76 of 76 planted violations (38 plants, twice) in the record of run 2.
- Not run: row changes of over 250,000 rows under faults, a restore of the same cluster, and two workers.

## Stricter rules

A model reviewer removed the 15 s that a fault of a worker added to a statement's limit, and the exemption of coordinators that were cut off or restarted. A write gets 15 s for a lock only beside another writer of its table.
40P01 now needs a possible cycle among the open transactions. The [README](../testing/checker/README.md#limits) has the limits of both rules.

**Its run failed.** It was on c3eb5886, on four cores at a load average of 80 to 230, with 9 faults in 336 s, 2,259 reads, 3,190 acknowledged writes and 5 restored backups:

```sh
python run_checker.py ... --seed 201 --duration 300 --pause-factor 6 --workers 5 --workloads main,locking,ordering,backup --long-requests 0.03 \
  --faults worker_kill,worker_pause,worker_cut,catalog_kill,catalog_cut,services_kill,services_pause,health_kill_with_worker_pause,worker_link_cut,worker_cut_from_catalog,mixed_kill,cluster_split,worker_empty_disk,client_cut
```

| Rule | Result |
|---|---|
| Results and durability | No violation |
| `T12.false_deadlock` | None in 13 deadlocks, of which 10 were in `locking`. None in the 10 deadlocks of the eight records above |
| `P4.duration` | **10 writes took 19 to 37 s.** Nine are [commit-1660](bugs/commit-1660-writes-stall-during-restart.md). The tenth, an upsert, ended with 40003 after 32.7 s, across a pause, a partition and a kill of the services. It may have waited for several locks; that was not traced |

The eight further reports in the earlier records are `P4.duration` too, and were not traced. The guarantees allow execution and retries on top of the 15 s, so a report need not be a broken promise.

| Run | Statements |
|---|---|
| 1 | An `UPDATE` ended with 40003 after 15.3 s, while the catalog was cut off and then killed |
| 2 | Two writes of `bulk` took 45.5 and 48.9 s, where 45 s are allowed, and a read 15.7 s, after a restart of two workers |
| 5 | Four writes took 17.5 to 18.3 s on a coordinator whose inbound traffic was dropped |

The checker detected 80 of 80 planted violations (40 plants, twice) in the new record. They include four statements of 15.5 s, and four errors 40P01 without a cycle.
`O23.restore` fired in a run of `damaged_backup`, for a truncated metadata file. That run also showed an exception of the checker after a failed restore, which is fixed.

## Two workers, large row changes and long transactions

A model tester added the workloads `large`, `expiry` and `long`, and ran 19 times on 09e00c83 with 2 to 5 workers: 252 faults, over 43,000 reads and 47,000 acknowledged writes, at load averages of 35 to 165. No answer was wrong. Eight runs had reports:

| Report | Result |
|---|---|
| Rows were lost once. One of two workers was being removed, and the other lost its disk | The cluster then counts as one worker, with one copy. `storage.md` now says to add the replacement first |
| A version expired early | [commit-1702](bugs/commit-1702-outage-uses-up-grace-period.md), fixed |
| `AS OF` a version that the catalog's side of a partition had shown failed with 22023 on the other side | Seen once. In 12 further cuts that side showed no unconfirmed row; by the code, its later versions hold only bookkeeping |
| XX001 while all disks returned errors; two replicas just after a long transaction; two emptied workers that did not find each other without the health service | Not counted as bugs |

## The final check

Another model tester ran the checker on 003d6599. Later commits changed only the pins and sources of restores, and fixed the one bug that this check found in a log, [operations-1960](bugs/operations-1960-compaction-after-forced-recovery.md).
**No run had a violation.** All 75 default kinds of fault ran on six workers. `bank` is that tester's own workload of transfers, with 7,199 audits; it is not committed.

| Seed | Workloads and settings | Faults | Reads | Acknowledged writes | Median load average |
|---|---|--:|--:|--:|--:|
| 19601 | `main`, `ordering`, `locking` | 14 | 4,456 | 5,907 | 137 |
| 19602 | An upgrade from 0.5 | 18 | 5,169 | 5,575 | 139 |
| 19603 | `bank`, `long`, `expiry`, removals | 22 | 940 | 99 | 139 |
| 19604 | `main`, `backup`, `export`, `bank`, TLS, long requests, cut clients | 17 | 5,757 | 5,497 | 94 |
| 19605 | `main`, `bank`, `ordering` | 20 | 7,951 | 8,441 | 91 |
| 19606 | `main`, `bank`, `long`, an upgrade from 0.5 | 23 | 9,862 | 11,047 | 91 |
| 19607 | `main`, `bank`, loop disks | 5 | 1,938 | 2,159 | 43 |
| 19608 | `main`, `bank`, `locking` | 11 | 3,299 | 3,265 | 43 |
| 19609 | `main`, `bank`, loop disks | 22 | 4,863 | 5,592 | 35 |
| 19610 | `main`, `bank`, `locking` | 38 | 5,899 | 9,574 | 34 |
| 19611 | `large`, `long`, `expiry`, `bank`, TLS | 22 | 748 | 234 | 18 |
| 19612 | `main`, `backup`, `export`, `ordering` | 21 | 3,411 | 7,367 | 18 |
| Total | | 233 | 54,293 | 64,757 | |

- The faults include the checker's pauses to copy disks. Two runs were ended after about 100 s to lower the load. Ten used only the C1 compiler, and `bulk` did not run.
- 20 restored backups and 88 Iceberg snapshots were right. Another 15 backups and 32 exports failed, all during faults. The rules detected 84 of 84 planted violations.
- **Six upserts took 15.3 to 20.6 s** during outages of the catalog. The rule allows 30 s beside a concurrent writer. That fits a lock wait, as in runtime-702, but the record shows no locks.
- A failed read is accepted whenever a fault names two or more workers, and no rule checks the progress of compaction.
