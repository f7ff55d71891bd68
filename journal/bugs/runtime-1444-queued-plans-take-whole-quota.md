# runtime-1444: a role's queued statements could take the memory of all others

**Found by** a model developer, in one run of `SessionHeapTest` at a load average of about 150. The fix of [runtime-710](runtime-710-queued-plans.md) had the defect, and no release has it.

**Symptom.** While 99 statements on a view with a long list waited for the slot of their resource group, another role's statement did not end within 300 s.

**Cause, from the code.** If all holders of a group wait for more, one gets it regardless of the group's share, so that they cannot deadlock. A plan grows in steps, and each step joined the end of the queue.
So the holders grew in turns, and none finished before the quota was empty. It needs all of them to reach their second step before the first has been planned.

**Fix.** The largest holder goes first. It finishes its plan, after which the others are no longer all waiting.

**Cost.** None.

**Test.** `FairQuotaTest.aBacklogThatGrowsInStepsLeavesRoomForAnotherGroup`, which failed before the fix. The hang itself was seen once; 25 rounds of a script without the fix did not show it.
