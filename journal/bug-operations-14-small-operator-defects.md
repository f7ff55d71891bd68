# operations-14: five defects of balancing, `backup` and `cluster`

**Found by** a model tester of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Without the health service, `backup create` said that workers were not running | The command had no other view | It loads its node's stored view | `BackupDirectoryTest.backsUpWhileTheHealthServiceIsDown` |
| One damaged archive ended `backup list` and `--keep` | The first error ended the loop | It is named and skipped | `BackupDirectoryTest.anUnreadableArchiveKeepsAllFilesUntilItIsOlderThanTheKeptBackups` |
| Concurrent `start-node` commands left the pid of a process that had failed | No lock | Starts hold `start-lock` | `OperatorMistakeTest.concurrentStartsOfOneNodeStartOneProcess` |
| After an interrupted `node remove`, `cluster start` did not return | It expected the draining worker to be a witness | `/health` has `active_workers`. The command also omits removed workers from its output | `OperatorMistakeTest.theClusterStartsWhileAWorkerIsLeftDraining` |
| A cluster that was filled with three workers never gives existing files to added ones | It has one replica set, and balancing moves whole sets | **Open.** It needs a change that assigns a file to another set | `OpenStorageBugsTest`, expected to fail |

**Original script.** `small_operator_defects.py` passes four cases, and fails `balancing`. The four tests failed without their fixes.
