# operations-6 and operations-9: restores of the same cluster that did not complete, or kept a false undo history

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix, in the version that starts the leader's epoch |
|---|---|---|
| After workers had been replaced, files stayed unreadable, and `node remove` was refused | A set without a live member was repaired only once all members were removed, which needed a live member | Every set gains `(backup)` and loses the abandoned workers, and one without a running member gains one. Restoration and repair then fetch or verify its files |
| A backup from before the upgrade halted every worker | It has no cluster id, and the leader drew a new one | The first epoch takes the id that the workers' disks present. A second epoch starts in the same version, so that no position of the lost history counts as contained |
| `UNDROP` gave a table that failed with XX001 (operations-9) | The backup's undo log names files that the backup lacks | The retired files are purged, unless a worker has kept the metadata |

Changing the seed instead was rejected: it must stay an ancestor of a worker's later metadata.

**Tests.** `SameClusterRestoreTest.fetchesTheFilesOfReplacedWorkersAndStartsANewUndoHistory`, which failed on 6b86ebf8, and
`ReleasedDataTest` with `BACKUP_AFTER_UPGRADE`, which failed for both early releases with the fix disabled.

**Original script.** Both passed with this fix. Two later changes of the recovery rule broke the first case again; see catalog-24.

**Cost.** After such a restore the workers read all their files once, at `repair-rate`, while they serve. Only existing kinds of change are used.
