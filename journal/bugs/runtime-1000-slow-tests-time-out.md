# runtime-1000: role statements and deep plans took enough processor time to fail CI

**Found by** CI on 7389761f, where `TransactionPairTest.twoCommittedTransactionsMatchASerialOrder` and `StatementLimitsTest.deepStatementRuns` failed. Their messages were not kept, so that both were timeouts is an inference. Neither failure was reproduced.

| Test | Measured, on five shared cores | Cause | Fix |
|---|---|---|---|
| All 3,364 pairs under one timeout of 900 s | 359 s, with 72% of a worker's samples in PBKDF2 | Each `CREATE ROLE` and `ALTER ROLE` stretched its digest for a load label, also without a label. Since 41c27de6 it did so twice | Only a transaction with a label stretches them. The stored digests are the same |
| 4,000 `INTERSECT` or `EXCEPT` under a `statement_timeout` of 60 s | 17 to 19 s, with 75% of the samples in one search | `UseRollups` searched the whole input of each aggregate for a table with rollups, which is quadratic. Tests had not seen it while automatic rollups were off | The search remembers its result for each node |

After the fix PBKDF2 was gone from the profile, but the pairs took 522 s while the host withheld about 30% of the processor time. So each first transaction is now a case with its own timeout; the pairs and assertions are the same. A model tester of the fixes read that change.

**Tests.** Those two. Neither asserts a speed, so none fails without the fixes on a fast machine.

**Cost.** None. The query history still prints such a plan in quadratic time, about 3 s on its own thread.
