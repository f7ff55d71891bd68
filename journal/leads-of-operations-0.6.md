# The leads of operations for 0.6

Model testers had listed these. The first five are from [the state of 0.6](state-of-0.6.md), and the others from a test of the operator's tools on 0.5.

| Lead | Result |
|---|---|
| Repeating `cluster start --restore` after it has seeded | Fixed: [operations-1165](bugs/operations-1165-restore-not-repeatable-after-seeding.md) |
| `backup list` does not mark damage | Fixed: [operations-1080](bugs/operations-1080-backup-list-hides-damage.md) |
| Removing two workers in one transaction may skip checksums | No defect. `CommitGuardTest.aRemovalOfTwoHoldersInOneCommitVerifiesTheChecksumOnTheThird` corrupts the third replica. With the two stopped the removal is refused, and with them running the replica is restored first |
| A certificate can outlive its authority | Fixed: [operations-1164](bugs/operations-1164-certificate-outlives-authority.md) |
| Failed AOT training is never repeated | Intended, by the code: each start would otherwise repeat up to three failing runs of 30 to 90 s. Nodes start without the cache, and `bin/aot-cache` repeats the training. The manual now says so |
| `FooterBounds` reads on virtual threads outside `DiskExecutor` | By the code, already fixed: its request runs under `runUnlessBlocked`, and an only disk has threads of its own since [operations-705](bugs/operations-705-repair-stops-health-page.md). Not tried again |
| A read that waits on an only, blocked disk starts no probe | By the code, already fixed: `Disk.checkDisk` probes after a late call or read. Not tried again |
| `ALTER ROLE ... SET deletion_vectors` during an upgrade; a lost vector file without a partition | Fixed: [operations-713](bugs/operations-713-role-setting-locks-out-during-upgrade.md) |
| A view that uses `PIVOT` or `system.disks` fails on workers of 0.4 | Not changed. Such a view can only be created during the upgrade, and its queries fail on those workers until they are upgraded, as the same text would. No result is wrong |
| Log collection and compaction are assigned to a worker whose disks have all failed | Fixed: [operations-1161](bugs/operations-1161-blocked-worker-keeps-scheduled-work.md) |
| `createDirectories` can recreate a removed storage directory | Fixed: [operations-1022](bugs/operations-1022-removed-directory-is-recreated.md) |
| `--keep` may delete an older archive after a transient read error | Fixed with [operations-700](bugs/operations-700-keep-counts-failed-backup.md). `BackupDirectoryTest.keepSparesAnOlderBackupAfterAReadError` was added later, and never ran without that fix |
| A view of 0.2 with `unnest(record[]) WITH ORDINALITY` | Fixed: [answer-712](bugs/answer-712-former-view-unnests-rows.md) |
| Iceberg tables with deletes in a backup; the way back to 0.4 from level 6 | A model tester restored a backup of 0.5 with an Iceberg bitmap on 0.6. The only way back is a backup, as the manual says. Two labelled transactions and a producer's write were each skipped when repeated in a restored copy |
| An ordinary `CREATE TABLE AS` in a session with a temporary schema is marked as temporary | No defect. Its write is planned on a snapshot that has the new table. On real processes, its worker and another one were killed before the commit, and the other one's removal succeeded |
| `--keep` on a machine without the data directory takes a clone for the original | Fixed: [operations-710](bugs/operations-710-copied-cluster-deletes-backups.md#third-fix-a-command-without-the-data-directory) |
| A leftover `bootstrap-workers` makes a restore into a smaller cluster wait | Intended: a restore is a first start, and the wait names the setting. The deployment guide now says to remove it |
| A missing data directory is reported as a full disk | Fixed: [operations-1424](bugs/operations-1424-spool-reports-full-disk.md) |
| A killed restore can leave its pin | Fixed for a restore that is repeated: [operations-1423](bugs/operations-1423-interrupted-restore-leaves-pin.md) |
| A catalog replica with a blocked disk does not exit | Fixed: [operations-1842](bugs/operations-1842-blocked-catalog-does-not-exit.md) |
| A removed worker that is cut off or blocked does not exit | No defect: it learns of its removal only from the metadata. On real processes, one with a blocked metadata disk was removed in 3 s, still refused a read 50 s later, and exited 1 s after the disk returned. A cut link was not tried. The manual now says so |
| An expired certificate of the catalog's leader raises no alert | No defect. The manual promises no entry in `alerts`, and says to alert on `nyala_certificate_expiry_seconds`. On real processes the leader, the health service and a worker all reported it |
| Balancing and automatic rollups may choose a cut-off owner | Fixed: [operations-1843](bugs/operations-1843-cut-off-worker-stops-balancing.md) |
| `pg_attribute` on 12,000 tables may fill the heap | Not reproduced, with 50 columns each and a heap of 600 MB. Bursts of 200 aggregates and of 200 sorts with a limit were answered. 200 scans of `information_schema.columns` reached their timeout of 40 s, and the worker served on |
