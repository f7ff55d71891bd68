# catalog-36: a commit that was only ever refused could end with 40003

**Found by** a model developer, from one failure of `WitnessRemovalTest`.

**Symptom.** While the witnesses were lost, a `DROP TABLE` ended with 40003 instead of the 57P03 that names them.

**Cause.** Derived from the code, not from a trace of that run. A refused commit is sent again every 100 ms, and a copy that is in flight at the deadline leaves the outcome unknown.

**Fix.** After refusals alone, no copy is sent in the last 500 ms.

**Test.** `CommitOutcomeSimulationTest.commitThatIsRefusedUntilItsDeadlineFailsDefinitely`, which failed before the fix.

**Cost.** Such a commit misses a recovery in its last 500 ms.
