# operations-840: a backup stalls on one worker's blocked disk or mount (open)

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** With one of four workers blocked, `nyala backup create` had neither ended nor printed anything after 120 s. That held for the worker's only disk and for its mount of the backup directory.
With that worker paused instead, the backup took 14 s.

**Cause.** `BackupServer` copied without a watchdog, and `BackupCopier` waits two hours for each batch, since the connection stays healthy. It asks the same worker again for later batches.

**Partly fixed.** Since `61b4e5d1` a blocked mount fails the request. The blocked disk still showed after `9169042c`. By the code, each file then waits 30 s for its copy and 30 s for `hasIntactCopy`, on one of four threads.

**Untried fix.** Fail a backup request at once while the disk of its files is blocked.

**Tests.** In `KnownOperatorBugsTest`, `aBackupEndsIfItsDirectoryIsBlockedOnAWorker` passes, and `aBackupEndsIfTheOnlyDiskOfAWorkerIsBlocked` is expected to fail.
