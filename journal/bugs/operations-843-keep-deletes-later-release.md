# operations-843: `--keep` deletes the backups of a later release

**Found by** a model tester of the operator's tools, in `41c27de6`.

**Symptom.** A cluster was backed up, upgraded to feature level 7, written to and backed up again. After the first backup was restored with the earlier release, `backup create --keep 1` deleted the second one
and its data file, and exited with 0. Without the change of release it spares that backup, whose commits the cluster lacks.

**Cause.** `BackupRetention.tryReadArchive` treated an unsupported version and a read error like corruption.

**Fix.** Since `2de7b7f6`, an unreadable archive is deleted only if it is corrupt. Release 0.5 still has the bug, so use a new backup directory after a return to it.

**Test.** `KnownOperatorBugsTest.keepSparesTheBackupOfALaterRelease`, which failed before that commit. It raises the format version of an archive.
