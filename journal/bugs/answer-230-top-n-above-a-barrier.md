# answer-230: a top-N above a security barrier failed in the planner

**Symptom.** Planning threw a `ClassCastException` for a `TopN` above a barrier without pruning whose input is a distributed aggregate. No release had this.

**Cause.** `Fragmenter` passed the `TopN` through the barrier as the aggregate's consumer, and `TopGroups` casts that node's input to `Aggregate`.

**Fix.** The barrier passes on only the row count and the keys. Where pruning is permitted, `PushLimits` has already moved the `TopN` below it.

**Test.** `SecurityBarrierTest.plansATopNAboveABarrierOverAnAggregate` failed before the fix.
It builds the barrier itself. Four real views on a cluster did not fail, probably because their projection separates the barrier from the aggregate.
