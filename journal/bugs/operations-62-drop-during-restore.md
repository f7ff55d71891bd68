# operations-62: a table that was dropped during a restore lost its files

**Found by** a model tester of the runbooks.

**Symptom.** After `DROP TABLE` or `TRUNCATE` during a restore, `system.files` listed no `(backup)`, and `cluster start --restore` returned. Once the backup directory was deleted,
as the manual allows then, `UNDROP` gave a table that failed with XX001 for good (2 of 2 runs).

**Cause.** `system.files` omitted the files that only an undo needs. Repair also ignored every error of such a file, since `(backup)` counts as removed.

**Fix.** While such a file's set names `(backup)`, a superuser sees it in `system.files`, with NULL as its schema, table and partition. The command and the manual's check so cover it unchanged.
Such a file is given up only if the worker that leads the move reads the directory, and finds it missing or corrupt. So dropping its partition still completes a restore.

**A gap,** found by a model tester of the first fix, which asked only whether the directory was accessible after the copies. During a pause of the catalog no replica named the directory,
which counted as no backup, and the files were given up (2 of 2 runs). Now silence keeps `(backup)`, and each file that the backup has intact must be copied.
`ReplicaSetMoverTest.aRetiredFileOfARestoreIsGivenUpOnlyIfTheBackupIsSeenToLackIt` failed without that.

**Test.** `BackupTest.aRestoreListsAndFetchesTheFilesOfATableThatIsDroppedMeanwhile` failed without the fix, at its first assertion.

**Original script.** `undrop_after_restore_loses_files.py` passed with both variants on the first fix. `catalog_outage_gives_up_undo_files.py --variant pause` passes on the second. Each was one run.

**Cost.** If the directory is deleted too early, `(backup)` stays until `deletion-grace-period` has passed.
