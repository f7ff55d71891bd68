# operations-10: a blocked backup directory hung the workers

**Found by** a model tester of disk faults.

**Symptom.** While the backup's file system was frozen, workers did not answer `SELECT 1` or `/metrics`.

**Cause.** The copies ran on virtual threads, and a blocked file call holds its carrier. A few requests took all carriers.

**Fix.** Copies to and from a backup directory run on platform threads of their own.

**Test.** `BackupCopierTest.aBlockedBackupDirectoryLeavesVirtualThreadsRunning`, in which a named pipe blocks.

**Original script.** `hung_backup_directory_hangs_workers.py` passes. Without the fix the test hung, and was killed.

**Cost.** Up to 4 threads during a backup and 32 during a restore. A blocked mount still holds up the repair of files that only the backup has,
and with it other repairs on that worker.
