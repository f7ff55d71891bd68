# runtime-1544: a burst on partitions with long keys filled the coordinator's heap

**Found by** a model tester of limits.

**Symptom.** 500 sessions that each summed a column of 2,000 partitions with keys of 8,000 bytes filled the heap of 2 GB of their coordinator, which was declared dead.

**Cause.** A plan was charged 320 bytes per file. Its start messages and the splits of the other workers copy each file's partition values, 16 MB per query here. The sources of external files had the same fixed charge, also in the cache of prepared plans.

**Fix.** Before it lists files, a statement is also charged four times the encoded size of their partition values and external sources, which the manifests supply without a listing. A stored plan is charged the same when it is reused, and weighs those bytes in its cache.

**Cost.** Fewer such queries run at once. Planning makes one more pass over the selected files; its time was not measured.

**Not charged.** The up to 16 partners of a file in a rollup of two tables, and the column mappings in a start message.

**Test.** `SessionHeapTest.fileListsAreChargedForTheCopiesOfTheirPartitionValues` and `PackedSourcesTest`. The first failed with the new charge set to 0, and the second never ran without the fix. The original script exits with 0: at a load average of 467, 491 queries succeeded and 9 reached their timeout of 40 s.
