# runtime-1241: a small burst of short queries on text waited beside long queries

**Found by** a model tester of the fixes. The fix of [runtime-900](runtime-900-burst-on-the-holders-of-one-file.md) caused it, and it was never released.

**Symptom.** Beside 16 long queries of the same role, 12 sessions with a query of 50 ms on a heap of 300 MB, or 40 sessions on 1 GB, waited 14 to 32 s instead of 2 s.

**Cause.** Their pages made them restart with permits. A restarted query ran in the long lane, where the older queries of its role first get 1 s of processor time each.
Meanwhile the others waited, since their share had only one permit beside the estimates of the long queries.

**Fix.** A short query that restarts for its pages and batches runs in the batch lane. Such queries get permits by measured memory, until one of their share has run for 5 s.
They also overtake a waiter that needs the end of long queries; once it does not, nothing overtakes it.

**Test.** `QueryCostTest.aShortQueryThatWaitedForTheMemoryOfItsPagesStaysOutOfTheLongLane` and `PermitQueueTest.shortQueriesOvertakeOnlyWhileTheNextWaiterNeedsTheEndOfLongOnes`, both written with the fix and not run without it.
In one run each of the tester's script, the slowest query took 1.1 s with 300 MB and 0.7 s with 1 GB.
