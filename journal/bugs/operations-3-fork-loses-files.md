# operations-3: the files of a halted worker's history were deleted

**Found by** a model tester of the operator's tools.

**Symptom.** While a worker was halted as a fork, the other side compacted a table, and `deletion-grace-period` passed. After the operator had
chosen the halted worker's history, the table failed with XX001.

**Cause.** Nothing recorded the fork. The halted worker disconnects, and the others went on deleting files from before it.

**Fix.** The cluster extension `CLUSTER_FORK_HOLDS` lists each worker that has reported a position outside the leader's history, or that a recovery
went on without, with the next write id at that time. `FileDeleter` postpones the deletion of every file below that id. The entry ends when the worker has
caught up or is removed, and the catalog shows an alert until then. Stopping the purge instead was rejected: the undo log and the retired files
would grow without bound, whereas the held files are at most those of the writes that had begun at the fork, including the files that they add later.

**Tests.** `ForkFilesTest`, which failed on 6b86ebf8, and `FileDeleterTest.keepsTheFilesOfAnotherHistoryUntilTheForkIsResolved`.

**Original script.** `fork_history_loses_files_to_compaction.py` passes.

**Cost.** Disk space until the operator has chosen. Workers of 6b86ebf8 ignore the extension. A fork is not known, and so not protected, while
its worker has neither returned nor been named in `nyala recover --without`, or if it halted before the upgrade.
