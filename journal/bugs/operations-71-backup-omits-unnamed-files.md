# operations-71: beside a lost file, a backup omitted other files without naming them

**Found by** a model tester of the fix to [operations-63](operations-63-lost-file-fails-backup.md), which had caused it. It was in no release.

**Symptom.** One worker saw another directory under the backup's path. An intact file that it copied in one batch with a lost file was missing from the backup, whose error named only the lost file's table.

**Cause.** `BackupCopier` checked that the directory had a batch's files only if all of them had been copied.

**Fix.** It checks every batch.

**Test.** `BackupCopierTest.failsForACopyIntoAnotherDirectoryBesideALostFile` failed without the fix.

**Cost.** None.
