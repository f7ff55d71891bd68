# runtime-714: a chain of 500 joins failed on several workers

**Found by** a model tester of load.

**Symptom.** 500 to 800 left joins failed with 54001 once a second worker took part.

**Cause.** Other workers decode fragments on virtual threads, which had the default stack. With large stacks, 900 joins then filled a heap of 600 MB: each join adds a pipeline, and every later join added futures, a stage and two conditions to each earlier pipeline.

**Fix.** All threads have large stacks ([runtime-712](runtime-712-history-stops.md)). The final pipeline of a join stands for its predecessors when futures are combined, and all pipelines share the stages and conditions. Compilation checks for a cancellation at each join.

**Test.** `StatementLimitsTest.longChainsOfOuterJoinsFitTheHeap`, which fails on 0.5. The original script answers 900 joins in 5 s.
