# catalog-605: a leader whose disk blocked reads kept leading

**Found by** the [promise check](../promise-check-0.5.md), which blocked every file call in the leader's data directory for 14 s.

**Symptom.** All writes failed with 57P03 or 40003 until the disk returned, although two replicas were healthy. The fault model promises a step-down after 4 s.

**Cause.** The supervisor thread of `RatisLog` ran the `LeadershipMonitor`, and also read the term file at each poll. [catalog-11](catalog-11-useless-leader.md) had removed only the call that blocks
on a frozen file system, where reads still work.

**Fix.** The monitor has a thread of its own, which accesses no file. It asks the other replicas for their status only while the leader reaches no majority of the witnesses.

**Test.** `LeaderPartitionTest.leaderStepsDownWhileItsSupervisorIsBlockedOnTheDisk` replaces the term file with a named pipe. Without the fix no other replica served within 60 s.
