# operations-840: a backup stalls on one worker's blocked disk or mount

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** With one of four workers blocked, `nyala backup create` had neither ended nor printed anything after 120 s. That held for the worker's only disk and for its mount of the backup directory.
With that worker paused instead, the backup took 14 s.

**Cause.** `BackupServer` copied without a watchdog, and `BackupCopier` waits two hours for each batch, since the connection stays healthy. It asks the same worker again for later batches.

**A first fix** covered only the mount. On a blocked disk each file still waited 30 s for its copy and 30 s for `hasIntactCopy`, on one of four threads.

**Fix.** The copies run through [`BackupMounts`](operations-706-blocked-backup-mount-stops-restoration.md), whose probe also writes. A request also fails at once while the disk of one of its files is blocked. The command then asks the other holders.

**Tests.** In `KnownOperatorBugsTest`, `aBackupEndsIfItsDirectoryIsBlockedOnAWorker` and `aBackupEndsIfTheOnlyDiskOfAWorkerIsBlocked`, and `BackupMountsTest`.
