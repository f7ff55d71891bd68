# operations-9: a restore kept an undo history whose files were gone

**Found by** a model tester of the operator's tools.

**Symptom.** After a restore of the same cluster, `FOR SYSTEM_VERSION` failed with XX001. `UNDROP TABLE` gave an unreadable table, and later backups failed.

**Cause.** A backup has the undo log, but only the files of current tables. Only `--new-cluster` cleared that log.

**Fix.** The restored leader purges the retired files, unless a worker has kept the metadata; see [operations-6](operations-6-restore-never-completes.md).

**Test.** `SameClusterRestoreTest.fetchesTheFilesOfReplacedWorkersAndStartsANewUndoHistory`. On 6b86ebf8 it fails earlier, at operations-6.

**Original script.** `same_cluster_restore_keeps_undo_history.py` passes.

**Cost.** None.
