# answer-1603: the fix of answer-61 made a `FULL JOIN` with a harmless subquery time out

**Found by** a model tester of the fix of [answer-61](answer-61-two-guards-do-not-hold.md). Never released.

**Symptom.** A join of 5,000 rows per side on a `CASE` with an uncorrelated subquery took over 40 s instead of 3.

**Cause.** Every subquery under a guard on both sides took the plan that numbers and sorts the pairs.

**Fix.** Only a correlated subquery that can fail does, or an `IN` or a shared volatile value whose operand can. The tester found that the first version missed the last, which `guards.slt` now has. Any other is computed on its side, as before.

**Test.** `DecorrelationTest.numbersTheRowsOfAFullJoinOnlyForAGuardedSubqueryThatCanFail`, which failed before.
