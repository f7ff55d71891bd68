# operations-73: a read error on all replicas of one file failed the backup of all tables

**Found by** a model tester of the fixes for disk faults.

**Symptom.** With EIO on each replica of one file, `backup create` wrote no backup, and reported "could not write a data file".

**Cause.** `BackupServer` took every I/O error of a copy, except a missing file, for an error of the backup directory. That failed the other files of the request too.

**Fix.** After a failed copy the worker reads its replica. If that fails, it reports the replica as damaged, so that repair replaces it. If all holders do, [operations-63](operations-63-lost-file-fails-backup.md) applies:
the command names the table and skips `--keep`. Otherwise the error names both paths.

`--verify` had the same mistake: an unreadable file in the backup directory failed the command. It is now replaced.

**Tests.** In `BackupCopierTest`, `reportsAFileWhoseReplicasAreUnreadableAndCopiesTheOthers`, `failsForAWriteErrorOfTheBackupDirectory` and `aWorkerReplacesAnUnreadableFileOfTheBackupDirectory` failed without the fix. Their read error is EISDIR.

**Cost.** One more read of a replica after a failed copy.
