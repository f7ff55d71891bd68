# catalog-39: a commit of a lost epoch needs an operator (open)

**Found by** a model developer, as the remainder of [catalog-13](bug-catalog-13-worker-halts.md), and shown in the simulation.

**Symptom.** The witnesses were cut off, the catalog elected a new leader, and `nyala node remove` committed. Only one other worker applied that. All catalog disks were then lost, and the catalog recovered from the witnesses.
When that worker returned, it halted as a fork. No rows were lost. By the code, a catalog disk that returns with that epoch makes the catalog wait instead, if its replica is elected.

**Cause.** A node leaves its own commits only if the other history has ended their epoch, which shows that it is the later one. Here each side has an epoch that the other lacks. A change of a lifecycle is the only commit that a leader takes before a majority of the witnesses has its epoch.

| Option | Why not |
|---|---|
| Make that commit wait for the witnesses too | `nyala node remove` could not start the repair of files while the witnesses are lost, which is when it is needed |
| Let a worker leave any history of which the serving catalog knows no epoch | The two lineages do not show which recovery came later. Beyond the fault budget, the last holder of acknowledged rows would then archive them and serve on, where it halts today. Not built: the gain is one manual step after three simultaneous faults |

**Test.** `KnownRecoveryBugsTest.workerWithACommitOfALostEpochCatchesUp`, expected to fail.
