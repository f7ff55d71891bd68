# runtime-1545: a burst of `SHOW PARTITIONS` starved the queries of other roles

**Found by** a model tester of limits.

**Symptom.** Beside 500 such statements on 100,000 partitions, another role's query of 10 ms took 17 s.

**Cause.** Each session built its rows on its own thread, which no share governs and which has a higher priority than the query threads.

**Fix.** Each full batch waits for the slot that long requests already need while other roles read. In one run of the finder's script, the other role's slowest query took 1.0 s, and all 500 statements succeeded.

**Cost.** A listing of 2,048 partitions or more can wait beside other roles' reads, like a write.

**Test.** `PartitionListingTest` requires that a long listing requests the slot, and a short one does not. It fails without the fix. No test measures the delay.
