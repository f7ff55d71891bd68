# commit-711: a suspended machine extended the deadline of a commit

**Found by** a model reviewer, in the limits of [commit-7](commit-7-late-commit.md). A model developer reproduced it in the simulation; it was not tried on a real virtual machine.

**Symptom.** The catalog leader's machine is suspended with its monotonic clock. A commit that is on its way ends with 40003. After the machine has resumed, a later write passes its barrier, and the commit then enters the log.

**Cause.** The deadline is a time of the leader's clock, which cannot show that it has stopped.

**Fix.** The workers can: a suspension of 7 s ends their connections by silence. A worker's first barrier after that says so, and the leader draws a new id for its clock. Every deadline from an earlier reading then counts as passed. A worker that still waits sends its commit again with a new reading.
After a shorter suspension, enough of the leader's time has passed for the rules of [commit-700](commit-700-write-misses-abandoned-commit.md).

| Option | Why not |
|---|---|
| Compare the monotonic clock with the wall clock | Both can stop, and the wall clock is corrected only later |
| Each worker projects the leader's clock from its last reading | An idle worker's reading is too old to be exact |

**What stays.** A worker that has started during the suspension has seen no silence. If its write is the first after it, and comes within the 1 s lease on the leader's clock, a delayed write of rows can still follow it.

**Test.** `OvertakenCommitSimulationTest.commitDoesNotFollowItsUnknownOutcomeAndALaterWriteAfterTheLeadersClockHasStopped`, which fails without the fix.

**Cost.** After a silence of the leader, commits on their way are sent once more. One field, which is not logged.
