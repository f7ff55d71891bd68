# operations-700: `--keep` counted a backup that had failed `--verify`

**Found by** a model tester of the operator's tools.

**Symptom.** A file was corrupt in the backup directory and lost in the cluster. `--verify` reported it. The next plain run exited with 0, and deleted the last intact backup of that table.

**Cause.** Damage was recorded per backup, and only after a run that had all its files. Later runs compared only sizes, and presumed the files of their own backup intact.

**Fix.** A copy that fails a verification gets a marker beside it, also if the run fails later. Every run reads a marked file again, and no backup that names one counts. `--keep` also deleted an old archive after any read error; it now does so only if the archive is seen to be corrupt.

Moving the copy aside needs no marker, but a read error does not prove that it is corrupt, and it may be the last one.

**Test.** `BackupDirectoryTest.keepDoesNotCountABackupWhoseFileFailedAnEarlierVerification`. No test injects a read error of an archive.

**Cost.** One more kind of file in the backup directory, and one more lookup per file and run.
