# catalog-39: a disk with a lost epoch needs an operator (partly fixed)

**Found by** a model developer, as the remainder of [catalog-13](catalog-13-worker-halts.md), and shown in the simulation.

**Symptom.** The witnesses were cut off, and the catalog elected a new leader, whose epoch only one other worker applied. All catalog disks were then lost, and the catalog recovered from the witnesses.
When that worker returned, it halted as a fork if it had a commit that the witnesses lacked. No acknowledged row was lost.

**Cause.** A node left its own commits only if the other history had ended the node's last epoch, which shows that it is the later one. Here each side has an epoch that the other lacks.

**Fix.** Each case that can be decided from the two states is decided.

| The returning disk has | Now |
|---|---|
| A `nyala node remove` in the lost epoch. It is the only commit that a leader takes before a majority of the witnesses has its epoch | The leader first logs the commit's id in `ProvisionalCommits`, and histories are compared without those. A worker or a catalog disk then leaves them like any bookkeeping |
| An unacknowledged commit, and then a lost epoch without commits | A worker judges by the epoch of its last commit, and archives its state under the conditions of catalog-13 |
| The same, and a query has just given that state to the witnesses | They halted. They now wait, and the provisional leader verifies again and adopts the commit |
| A lost epoch without commits, and 32,000 commits have followed | Its last commit's id had expired, so it counted as a fork. The lineage decides then |

**Why no acknowledged commit is lost.** A commit is listed only if it changes nothing but lifecycles, and enters the log while the witnesses are lost and lack the epoch. The fault budget has always excepted that change.
A missing id only brings the halt back. Every other commit still waits for the epoch's confirmation, and counts as before. A worker leaves an ordinary commit only for a serving leader, after a linearizable read, whose recovery needed no operator.

**What is left.** Both cases need catalog disks that are lost and then come back, and neither loses a row.

- Such disks are elected with an unacknowledged commit and a lost epoch. The catalog waits for an operator.
- Such disks bring a commit back after the next epoch has taken an unacknowledged one. The worker with that one halts.

The states are the same as in a run in which that commit was read or acknowledged, and the other side is the older one.

| Option | Why not |
|---|---|
| Let a leader judge by the epoch of the last commit too | By the code, the disks of the second case would then supersede a commit that queries have read |
| Let a worker leave any history of which the serving catalog knows no epoch | Beyond the fault budget, the last holder of acknowledged rows of many epochs would archive them and serve on, where it halts today |
| Append the change of a lifecycle without its commit id | A retry could be rejected although its first copy had been applied |

**Test.** `LostEpochSimulationTest` and `HistoriesTest`. All their cases failed before the fix, except the one that checks that a removal survives once the witnesses have it. `KnownRecoveryBugsTest` has the two remaining cases. There is no original script.

**Cost.** One more log entry per change of a lifecycle under such a leader, and an optional field of the cluster, which earlier releases retain and ignore.

## Second fix: the witnesses decide

The two states alone do not separate the runs, but the witnesses' answers do. If a state has superseded the leader's last commits with evidence, and the workers satisfy the recovery rule for it while all replicas count as silent, those commits were never acknowledged or read.
That is the proof by which the fence serves reads without the catalog. A witness that has the leader's commits counts as silent, so this cannot supersede a commit that a query has seen, which was the objection to the first option above.

| Case | Now |
|---|---|
| The old disks have a commit and a lost epoch | The leader archives its state and adopts that of the witnesses, where it waited |
| The old disks have a commit, and the witnesses an epoch without commits that has ended it | The leader prefers the witnesses' state. It used to bring its commit back and abandon their epoch, which halted a worker with a commit of that epoch |

A restore and `nyala recover --without` keep the earlier choice, since their commits may have been acknowledged.

**What is left.** Witnesses that cannot satisfy the rule alone, as after a restart of all of up to four. Two old disks among them are within the fault budget, so their answers do not show that the leader's commit was unacknowledged.
Counting the replicas as empty there would lose that commit in such a run.

**Test.** Both former expected failures are now in `LostEpochSimulationTest`, the second also with five restarted witnesses. `KnownRecoveryBugsTest` has the second with three restarted witnesses.

**What failed.** The first version preferred the witnesses' state also after the leader had adopted the superseded commit from a worker, so it alternated between the two and never served. 4,000 random schedules and those of the overrides passed with it.
`RecoverySimulationTest.plantedDefectIsFound` showed it, and `leaderAdoptsASupersededCommitOfAWorkerOnlyOnce` then failed with all rules on. The preference now applies only if no worker that has answered has the commit.
If one has, the leader keeps it as before, and another worker with a commit of the abandoned epoch still halts. The final version passed 800 schedules.

**Cost.** In the second case the catalog now leaves an archive and an alert.
