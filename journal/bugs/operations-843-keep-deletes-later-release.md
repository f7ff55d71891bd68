# operations-843: `--keep` deletes the backups of a later release (open)

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** A cluster was backed up, upgraded to feature level 7, written to and backed up again. After the first backup was restored with the earlier release, `backup create --keep 1` deleted the second one
and its data file, and exited with 0. Without the change of release it spares that backup, whose commits the cluster lacks.

**Cause.** `BackupRetention.tryReadArchive` treats an unsupported version and a read error like corruption. `checkOwner` skips such archives too.

**Untried fix.** Delete an unreadable archive only if it is corrupt. That protects the returns to a release that has the fix.

**Test.** `KnownOperatorBugsTest.keepSparesTheBackupOfALaterRelease`, which is expected to fail. It raises the format version of an archive.
