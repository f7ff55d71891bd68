# answer-1860: a constant `> ALL (subquery)` under `CASE` was quadratic

**Found by** a model tester of the fix of [answer-1605](answer-1605-left-join-guard-misses-in-operand.md), which caused it. No release has it.

**Symptom.** `CASE WHEN v > 0 THEN current_date + 1 > ALL (SELECT d FROM b) END` on 200,000 rows each exceeded 6 s, instead of 0.05 s. No result was wrong.

**Cause.** The guard made the constant depend on the row, so the comparison was no longer a filter of the subquery.

**Fix.** A constant is guarded only if it does not fold. The finder's query takes 0.09 s, and its 17 variants take as long as before answer-1605. An operand of an enclosing query keeps the cost, which that file records.

**Test.** `AnalyzerTest.aConstantOperandOfAllIsGuardedOnlyIfItFails`, whose first case fails without the fix.
