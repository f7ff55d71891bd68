# operations-51: `backup create --verify` did not read the files of older backups

**Found by** a model tester of restores and upgrades.

**Symptom.** A file of backup 1 was corrupt, and an `UPDATE` had removed it from its table. `--verify` exited with 0.

**Cause.** The workers verify only the files of the new backup.

**Fix.** After it has written the new backup and applied `--keep`, the command reads the files that only older backups have. It names the newest damaged backup, its tables and paths, and exits with 1.

**Test.** `BackupDirectoryTest.verificationNamesADamagedFileThatOnlyAnOlderBackupHas` failed without the fix.

**Original script.** `verify_skips_files_of_older_backups.py` passes.

**Cost.** The command reads those files itself, in one thread.
