# operations-14: five defects of balancing, `backup` and `cluster`

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without the health service, `backup create` said that workers were not running | The command had no other view | It loads its node's stored view | `BackupDirectoryTest.backsUpWhileTheHealthServiceIsDown` |
| One damaged archive ended `backup list` and `--keep` | The first error ended the loop | It is named and skipped | `BackupDirectoryTest.anUnreadableArchiveKeepsAllFilesUntilItIsOlderThanTheKeptBackups` |
| Concurrent `start-node` commands left the pid of a process that had failed | No lock | Starts hold `start-lock` | `OperatorMistakeTest.concurrentStartsOfOneNodeStartOneProcess` |
| After an interrupted `node remove`, `cluster start` did not return | It expected the draining worker to be a witness | `/health` has `active_workers`. The command also omits removed workers from its output | `OperatorMistakeTest.theClusterStartsWhileAWorkerIsLeftDraining` |
| A cluster that was filled with three workers never gives existing files to added ones | It has one replica set, and balancing moves whole sets | If no move helps, `SplitReplicaSet` assigns a part of a set's files to a new set of the same workers, which then moves as usual | `BalancingTest`, `RepairPlannerTest.balancingSplitsTheOnlySetOfThreeWorkers` |

**Original script.** `small_operator_defects.py` passes all five cases. The tests failed without their fixes.

**Cost.** `SplitReplicaSet` is a new change at feature level 4. It sends up to 4,096 file ids to every worker. A worker that deletes released replicas starts over
when a set is created meanwhile, since a split may have taken some of them. Rewriting the files under new ids was rejected: it copies three replicas instead of one,
and conflicts with concurrent changes of rows.
