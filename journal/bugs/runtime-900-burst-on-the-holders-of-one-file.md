# runtime-900: a burst through many coordinators fills the heaps of a file's holders (open)

**Found by** a model developer, while checking the fix of [runtime-707](runtime-707-unbounded-running-queries.md).

**Symptom.** 980 sessions on seven workers with heaps of 600 MB each read one file's 4 MB. In one run all results were right, and one worker was declared dead. In another, 198 queries failed with 08006,
and one worker exited. Three workers had 559 MB live after full collections, and the other four at most 70 MB. The load average was 80 to 240, on four cores.

**Cause, from reading the code.** Each coordinator runs up to 75 short queries, so each of the file's three holders runs about 175 fragments. A short query needs no permit until its charged memory grows,
and its batches in flight and its frames that wait for credit are not charged. No heap dump has confirmed which of those dominates.

**Attempts.** None was built, for lack of time. To try: count a fragment's unsent frames toward its growth, like the pages of a scan, so that it needs a permit. A bound on the number of fragments would be simpler,
but would restart cheap queries in the backlog of a large cluster.

**Test.** `KnownOverloadBugsTest.burstThroughManyCoordinatorsFitsTheHoldersOfOneFile`, marked as intermittent. It failed at its assertion in its one run; a first version with six workers and 150 sessions passed.
