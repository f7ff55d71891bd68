# runtime-931: statements that waited for a lock delayed small reads of their role

**Found by** a model tester of the fix of [runtime-710](runtime-710-queued-plans.md). No release has this bug.

**Symptom.** Behind ten long updates that waited for a row lock, a sum over 365 files timed out.

**Cause.** The updates held half of the quota `statements`, and a role got nothing more while it held more than was free.

**Fix.** For a smaller request a role may hold up to four times what is free, and a request of at most half the size overtakes a waiting one.

Without a floor, three backlogs left 2%. So the larger share applies only while a fifth is free.

**Cost.** Three backlogs of small statements leave 7% of the quota instead of 12%. Statements as large as the waiters still wait.

**Test.** `FairQuotaTest.aBacklogLeavesRoomForMuchSmallerRequestsOfItsOwnGroup`. The tester confirmed that its script passes.
