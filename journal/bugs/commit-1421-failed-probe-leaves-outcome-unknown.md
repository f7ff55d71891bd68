# commit-1421: after a failover, one closed client gave its whole shared commit 40003

**Found by** a model tester of the fix of [commit-52](commit-52-close-hidden-by-partition.md), as a lead, and reproduced in the simulation. That fix had caused it, so no release has it.

**Symptom.** The leader changed while a commit was on its way. The new leader asked for a probe, which one member of the commit failed. All members waited 12 s and got 40003, whether or not the first copy was in the log.

**Cause.** Without a probe no further copy could be sent, and only a further copy reveals the outcome of the first.

**Fix.** The worker sends a retry with the same commit id, and a verification that always fails. The catalog answers it as applied if it has applied an earlier copy. Otherwise it records the rejection, which decides all copies, and the connected members commit by themselves.
Every release treats a retry like that, so no format changes.

**Test.** `OvertakenCommitSimulationTest.failedProbeAfterAFailoverGivesTheOutcomeOfTheFirstCopy`; both cases failed before the fix.

**Cost.** One log entry in that case. A single commit releases its locks earlier too.
