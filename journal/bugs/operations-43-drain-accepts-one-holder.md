# operations-43: a drain could leave a file with one verified replica

**Found by** a model that read the fix of [operations-31](operations-31-concurrent-removals-lose-files.md).

**Symptom.** No data was lost, but `node remove` of a running worker could retire a good copy and leave one.

| Case | Cause | Fix |
|---|---|---|
| The other members were down | They counted until `repair-delay` had passed, and afterwards depending on their names | A running member stays in a set until two others run |
| Two members drained and one worker replaced them, and the third member's copy was corrupt | Only the new member verified the files | If a set shrinks, all its running members do |
| The worker still held files of an undo, or was removed by `CALL` | The guard asked one member | It needs two for a draining worker |

One is enough if the cluster keeps a single active worker, and for the removal of a stopped worker, which has nothing to hand over.

**Tests.** `ReplicaSetMoverTest.aDrainingMemberStaysUntilTwoOtherMembersRun`, `allMembersOfASetThatShrinksVerifyItsFiles` and
`CommitGuardTest.aDrainingWorkerNeedsTwoMembersThatVerifyItsFiles`. All failed without the fix. There is no script.

**Cost.** A drain waits while only one other worker runs and another is down; `node remove` names that worker. It also does so if only two run, where a drain has always waited
for a third, without saying so. It also waits up to `repair-delay` for a set whose other two members are down.

**A gap,** found by a model tester of this fix: a draining worker that restarted or paused left its sets at once. It now stays whether or not it answers.
`ReplicaSetMoverTest.aDrainingMemberThatDoesNotAnswerStaysUntilTwoOtherMembersRun` failed without that. A new `node remove` of a worker that is down still needs only one verified holder.
The tester's `drain_leaves_one_running_replica.py` passes with both variants.

**A remainder.** A drain that was cancelled while its set had four members left that fourth replica. Once all members are active and running, the set now shrinks to three, in as many racks as possible,
which first verify its files. `ReplicaSetMoverTest.aCancelledDrainLeavesThreeVerifiedReplicas` failed without that.
