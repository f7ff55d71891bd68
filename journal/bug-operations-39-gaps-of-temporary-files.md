# operations-39: three gaps in the handover of temporary files

**Found by** a model tester of the fix of [operations-21](bug-operations-21-temporary-files-not-repaired.md).

| Symptom | Cause | Fix |
|---|---|---|
| `COMMIT` succeeded after the removal of all holders of its new temporary file, and the table was unreadable | Temporary changes pass none of the checks of a commit | It fails with 40001, and the earlier rows stay |
| An expired temporary table blocked `node remove` until its session ended | Its files were counted, but not moved | Closed writes are not counted |
| A removal ignored the temporary files of a paused coordinator | Only available workers were asked | Suspect and stopping ones are asked too, and awaited |

**Open.** A coordinator that is marked dead is not awaited: a crashed one would block every removal for `write-timeout`. If it was only paused, and all three
holders of a file were removed meanwhile, that temporary table is unreadable. `aRemovalKeepsTheTemporaryTableOfAPausedWorker` is marked as expected to fail.

**Tests.** `TemporaryTableFaultTest.aRemovalKeepsATemporaryTableAndAnOpenSnapshotReadable` and
`CommitGuardTest.aRemovalWaitsForTheFilesOfATemporaryTableUntilItsWriteExpires`, for the first two. They were not run without the fix.

**Original scripts.** `temporary_table_lost_by_node_remove.py --variant open_transaction` and `expired_temporary_table_blocks_removal.py` pass.

**Cost.** A suspect worker delays a removal until it answers or is marked dead.
