# operations-840: a backup hangs on one worker's blocked disk or mount (open)

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** With one of four workers blocked, `nyala backup create` had neither ended nor printed anything after 120 s. That holds for the worker's only disk and for its mount of the backup directory.
With that worker paused instead, the backup took 14 s.

**Cause.** `BackupServer` copies without a watchdog, and `BackupCopier` waits two hours for each batch, since the connection stays healthy. It asks the same worker again for later batches.

**Untried fix.** Fail a request that has not progressed for 30 s, and ask that worker last afterwards.

**Test.** `KnownOperatorBugsTest.aBackupEndsIfItsDirectoryIsBlockedOnAWorker`, which is expected to fail. It covers the mount.
