# runtime-712: one statement stopped the query history of its worker

**Found by** a model tester of load.

**Symptom.** After a slow sum of 2,700 terms, no later statement of that worker appeared, and nothing was logged.

**Cause.** Printing the profile overflowed the default stack of the storing thread, and the scheduler cancelled the task for good.

**Fix.** Every thread now has a stack of 64 MiB, by `-Xss`, which also covers virtual threads. `ServiceSteps` confines a failure to one item, in the system logs, the refresh scheduler and the index server. A record whose profile cannot be printed is stored without it.

Two things failed on the way. Nodes that start without `bin/jvm.options`, as in the tests, lost their large stacks, until the launcher passed the option too. And with the larger stack the profile of 4,000 set operations was printed in full, with 350 MB of indentation, which filled a heap of 512 MiB.

**Cost.** Address space. `EXPLAIN` indents at most 200 levels, and states the depth of deeper lines.

**Test.** `QueryHistoryTest.profileOfADeepExpressionIsRecordedAndSoAreLaterStatements`, which fails on 0.5, `StatementLimitsTest.textOfADeepPlanGrowsInProportionToItsNodes`, and two faults of `FatalErrorsTest`. The original script exits with 0.
