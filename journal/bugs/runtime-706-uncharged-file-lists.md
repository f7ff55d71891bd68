# runtime-706: a burst of queries on many partitions filled the heap

**Found by** a model tester of load.

**Symptom.** 300 short queries at once on 20,000 partitions left their coordinator, with a heap of 600 MB, dead and unresponsive.

**Cause.** Each plan has its own objects for all its files, 108 bytes each, and more in its schedule and on the scanning workers. They were built before admission, and charged to nothing.

**Fix.** The planner reserves 320 bytes per file from the quota `statements` before it lists them, and waits if they are not free. So does a reused prepared plan. [session-memory.md](../session-memory.md) has the design.

**Cost.** With a heap of 600 MB one role runs about 12 queries of 20,000 files at a time on a coordinator; with 2 GB, 8 of 100,000.

**Test.** `SessionHeapTest.queuedStatementsAreChargedAndDelayNoOtherRole`, the case "file lists", which fails on 0.5, and `FairQuotaTest`. The original script now gets 300 sums. With 2 GB, 990 sessions and 100,000 partitions all 990 were right, in 297 s on four shared cores.
