# operations-62: a table that was dropped during a restore lost its files

**Found by** a model tester of the runbooks.

**Symptom.** After `DROP TABLE` or `TRUNCATE` during a restore, `system.files` listed no `(backup)`, and `cluster start --restore` returned. Once the backup directory was deleted,
as the manual allows then, `UNDROP` gave a table that failed with XX001 for good (2 of 2 runs).

**Cause.** `system.files` omitted the files that only an undo needs. Repair also ignored every error of such a file, since `(backup)` counts as removed.

**Fix.** While such a file's set names `(backup)`, a superuser sees it in `system.files`, with NULL as its schema, table and partition. The command and the manual's check so cover it unchanged.
The set keeps `(backup)` if such a file cannot be copied while the directory is inaccessible. If the directory is accessible, the file is damaged and is given up, so dropping its partition still completes a restore.

**Limit.** The worker that leads the move checks the directory, after the copies. A mount that is absent only during them, or only on all the new members, counts as damage.

**Test.** `BackupTest.aRestoreListsAndFetchesTheFilesOfATableThatIsDroppedMeanwhile` failed without the fix, at its first assertion.

**Cost.** If the directory is deleted too early, `(backup)` stays until `deletion-grace-period` has passed.
