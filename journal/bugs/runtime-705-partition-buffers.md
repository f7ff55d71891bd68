# runtime-705: a join sometimes failed instead of spilling

**Found by** a model tester of spilling.

**Symptom.** Under `max_query_memory = 16MB`, `IN` and `NOT IN` over 900,000 keys failed with 53200 in 2 of 32 executions.

**Cause.** A build that listed the pinned reservations at the failure showed only `RowPartitioner`. Each instance buffers up to three batches for every partition, 4 to 6 MB, and those buffers were pinned although they can be emptied at any time.

**Fix.** A partitioner emits all its buffers when their charge is refused, or the query has pinned 80% of its limit.

**Cost.** Near the limit, spilled and exchanged batches are smaller.

**Test.** `SpillTest.partitionsTextKeysInSeveralInstances`, of which two cases fail on 0.5. The original script did not fail on four processors. With 16 query threads on two workers, its queries failed in 12 of 100 executions before the fix, and in none of 104 after.
