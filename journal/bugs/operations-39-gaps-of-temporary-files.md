# operations-39: four gaps in the handover of temporary files

**Found by** a model tester of the fix of [operations-21](operations-21-temporary-files-not-repaired.md).

| Symptom | Cause | Fix |
|---|---|---|
| `COMMIT` succeeded after the removal of all holders of its new temporary file, and the table was unreadable | Temporary changes pass none of the checks of a commit | It fails with 40001, and the earlier rows stay |
| An expired temporary table blocked `node remove` until its session ended | Its files were counted, but not moved | Closed writes are not counted |
| A removal ignored the temporary files of a paused coordinator | Only available workers were asked | Suspect and stopping ones are asked too, and awaited |
| A temporary table became unreadable if its coordinator was paused and marked dead while all holders of a file were removed | Only that coordinator knows the file | See below |

**The paused coordinator.** The metadata names the coordinator of each open write, and a file id names its write. As the last step of a removal, `OpenWriteHandover` has
the draining worker copy each of its files of a dead coordinator's open writes to an active worker that lacks it. It replaces no copy, since only the coordinator knows the right
checksum. When the coordinator returns and finds a holder removed, `TemporaryFileMover` asks the other workers for the files, and verifies them as usual.

Waiting for the dead coordinator was rejected: nobody can tell its temporary tables from an interrupted load, so a crash would block removals for `write-timeout`, which is a day.

**Tests.** `TemporaryTableFaultTest.aRemovalKeepsATemporaryTableAndAnOpenSnapshotReadable` and `CommitGuardTest.aRemovalWaitsForTheFilesOfATemporaryTableUntilItsWriteExpires`
cover the first three rows, and fail with each of those fixes reverted. `TemporaryTableFaultTest.aRemovalKeepsTheTemporaryTableOfAPausedWorker`, which was marked as expected to fail, and
`CommitGuardTest.aRemovalCopiesTheOpenWritesOfADeadCoordinatorAndReplacesNoCopy` cover the last, and both fail without the handover. The former waits for the search, and requires that the removal succeeds.

**Original scripts.** `temporary_table_lost_by_node_remove.py --variant open_transaction` and `expired_temporary_table_blocks_removal.py` pass.

**Cost.** A suspect worker delays a removal until it answers or is marked dead. A new request, which a draining worker of 6b86ebf8 does not serve; it is removed as before.
A drain also copies the unfinished loads of a crashed worker. After the pause, reads of the table fail with 57P03 until its files have been found and verified.
