# operations-7: one damaged file in a backup made intact tables unreadable

**Found by** a model tester of the operator's tools.

**Symptom.** After one flipped bit in a backup, `cluster start --restore` did not return, another table failed with 57P03, and
`nyala_damaged_replicas` stayed 0. One missing file made the whole backup unusable.

**Cause.** A restore spreads all tables over the same replica sets, and a set changed only after every file was copied.

**Fix.** A restored set with an unreadable file gains its new members and keeps `(backup)`. Its other files are then readable, and the members
report the missing one and keep searching for it. Dropping `(backup)` at once was rejected: a worker without the mount would make a restore
look complete, and the operator would delete the backup. The commands restore everything else, and then fail with the tables and paths.

**Tests.** `ReplicaSetMoverTest.aRestoredSetWithAnUnreadableFileGainsMembersAndKeepsTheBackup` and
`BackupDirectoryTest.damagedFilesAreNamedAndAffectOnlyTheirTable`. Both failed before the fix.

**Original script.** `damaged_backup_file_blocks_other_tables.py` passes.

**Cost.** `backup restore` now prepares the data directory from an incomplete backup, although it still exits with 1.
