# runtime-2101: hedging failed a query that replicates an external table

**Found by** the [differential test of the fast paths](../fast-path-review.md), once in 19,000 queries on an overloaded machine. Release 0.6 has the same code.

**Symptom.** A join with a small external table failed with XX000 and `NoSuchElementException` when a worker was late.

**Cause.** A hedge starts only if its schedule avoids the late workers. `Schedule.dependsOnWorker` read the first supplier of each replicated file, and an external file has none.

**Fix.** Such a file depends on no worker. The other readers of that list only copy it.

**Test.** `ScheduleTest`, which failed with the same exception. No test delays a worker of a real cluster during such a join.
