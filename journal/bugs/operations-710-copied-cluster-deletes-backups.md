# operations-710: `--keep` of a copied cluster deleted the original's backups (open for a block image with the same hosts and paths)

**Found by** a model tester of earlier leads.

**Symptom.** A copy of a stopped cluster's directory ran `backup create --keep 1` on the original's backup directory, and deleted its only backup.

**Cause.** The copy has the original's id, and its history contains every commit of that backup.

**Fix.** Each backup records the hosts of its catalog, and the data directory of the node whose configuration the command read. `--keep` deletes only backups with the same directory and a common host, and names the others. That includes those of earlier releases, since a rehearsal of an upgrade is a likely reason for a copy.

The name of the machine that runs the command was rejected as the source, since that of a scheduled container changes with every run.

**Test.** `BackupDirectoryTest.keepSparesTheBackupsOfTheClusterThatThisOneWasCopiedFrom`.

**Cost.** After an upgrade or a move, the operator deletes the earlier archives once.

## Second fix: clones with the same hosts and paths

| Evidence | Use |
|---|---|
| The data directory is a copy of files | Each node leaves a `DirectoryOrigin` mark in it, which is never renewed. The source of a backup has the time of the copy, or 0. An emptied directory counts as an original, so a replaced disk costs nothing |
| The original has added a backup with commits that the clone lacks | `--keep` also spares the backups that this one continues, since both histories have them |

**Why no fix exists for the rest.** In run A all machines of a cluster reboot, and `--keep 1` must delete the backup from before the reboot. In run B they boot from block images, and the original adds no backup.
Disks, settings and the backup directory are equal, and both runs have new boot ids and processes.

| Option | Why not |
|---|---|
| Spare the last backup before each restart of the whole cluster | Nothing ever releases it in run A, so the directory grows with each restart, and keeps rows that were erased |
| Spare it for a time, or spare only one | The clone deletes it later |
| A MAC address or the firmware's UUID | The command may run in a container, where the first changes with every run and the second is unreadable |

**Cost.** After a restore from an older backup, the backups up to that one stay until the operator deletes the later ones, which `--keep` already spared.

**Test.** `keepSparesTheBackupsOfTheOriginalInACopyAtTheSamePaths` and `keepSparesTheBackupsThatAnotherHistoryInTheDirectoryContinues` failed before the fix. The second also shows that restarts do not stop `--keep`.
`keepSparesTheBackupsOfTheOriginalInAnImageWithTheSameHostsAndPaths` has run B, and is expected to fail.

## Third fix: a command without the data directory

A command that could not read the data directory recorded "no copy" for the original and the clone alike, so the clone's `--keep` deleted the original's backup. It now asks the catalog replicas when their directories were copied, and records the latest time.
Without an answer, the source matches no other. The test of the copy has this case, which failed before the fix.

**Cost.** One optional field; a replica of 0.5 counts as an original. Such a command waits 10 s for each silent replica.

The block image stays. Unlike a first start, a backup has no input that an operator writes anew for a clone, and a record outside the data directory is part of the image.
