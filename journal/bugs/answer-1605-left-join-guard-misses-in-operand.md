# answer-1605: a guard on both sides of a `LEFT JOIN` misses the operand of `IN` (open)

**Found by** a model tester of the fix of [answer-61](answer-61-two-guards-do-not-hold.md). 0.5 has the defect too.

**Symptom.** `a LEFT JOIN b ON b.k = a.k AND CASE WHEN a.v * b.v > 0 THEN 6 / a.v IN (SELECT k FROM b) END` fails with 22012 for `a.v = 0`. So does `> ALL`. No result is wrong.

**Cause.** Only read: that condition becomes a filter on the right side. `DeferredPlanner.guardOperands` guards only operands that use the columns of its input, and `a.v` is an outer reference there.

**Untried.** Guarding every operand that uses no column of the subquery.

**Test.** `SubqueryGuardTest`, which is expected to fail.
