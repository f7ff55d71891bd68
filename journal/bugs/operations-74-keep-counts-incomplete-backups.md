# operations-74: `--keep` can delete the last complete backup

**Found by** a model tester of the operator's tools.

**Symptom.** After a file was lost and its partition dropped, `--keep 2 --verify` deleted the only backup that had the file.

**Cause.** `BackupRetention.deleteOldBackups` counts every readable archive, and runs before the verification.

**Fix.** Only a backup that has all its files counts. `BackupVerifier` compares sizes, or checksums with `--verify`, before an older archive is deleted.
A failed verification leaves the marker `damaged-NUMBER`; otherwise the next run without `--verify` would count a backup with a corrupt file of the right size.
A flag in the archive was rejected, since it would miss a file that is lost after the backup was written.

**Test.** Both cases of `BackupDirectoryTest.keepDoesNotCountADamagedBackup` failed without the fix.

**Cost.** One `stat` for each file that only the older kept backups have.
