# answer-16: `approx_count_distinct` doubled during a rolling upgrade

**Found by** a model tester of upgrades. 1,000 distinct arrays gave 1,995, and the query cache kept that after the upgrade.

**Cause.** The fix of answer-5 changed the hash of composite values, and sketches of both releases were merged. That was known and
noted as a cost, which was the wrong decision: it is a silent wrong answer in a documented procedure.

**Fix.** `approx_count_distinct` has the released hash again. From feature level 3, which no earlier worker can join, the analyzer
selects an internal aggregate with the new hash.

**Tests.** `DistinctCountSketchTest`, which failed before the fix, and `AggregatePlanningTest`.

**Cost.** Until the last node is upgraded, the estimates of answer-5 stay too low. `EXPLAIN` shows the internal name.
