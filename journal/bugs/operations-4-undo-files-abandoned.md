# operations-4: `node remove`, repair and the scrub abandoned the files of an undo

**Found by** a model tester of the operator's tools.

**Symptom.** A table was dropped, and its only worker was replaced with `node remove`. The command returned at once. `UNDROP TABLE`
succeeded, and the table failed with 57P03.

**Cause.** The command counted `system.files`, and the guard of the commit checked the same files: those of current tables. A move
ignored every error on a retired file, including an unreachable source. The scrub skipped retired files.

**Fix.**

- `RemovalGuard` verifies retired files too. While a running worker drains it refuses with 55006, and `node remove` waits and repeats.
- A repair tells a lost file (every source has answered) from an unreachable source. A move or removal gives up a retired file only in the
  first case, so dropping the partition of a lost file still unblocks it.
- The scrub and the inventory include retired manifests.

**Tests.** `CommitGuardTest.refusesToRemoveTheOnlyHolderOfAFileThatAnUndoNeedsUntilItIsPurged`,
`aRemovalHandsOverRetiredFilesExceptThoseThatNoMemberHasIntact`, `ReplicaSetMoverTest.keepsADeadMemberThatHasTheOnlyReplicaOfARetiredFile` and
`ReplicaAuditorTest` failed before the fix. `ReplicaLifecycleTest.removalOfTheOnlyHolderWaitsForTheFilesOfADroppedTable` runs the command.

**Original script.** `node_remove_abandons_undo_files.py` passes.

**Cost.** A dead worker that may have the only replica of a dropped file cannot be removed until `deletion-grace-period` has passed. The refusal
says so. A worker of 6b86ebf8 reports an unreachable source as a lost file, so during a rolling upgrade it behaves as before.
