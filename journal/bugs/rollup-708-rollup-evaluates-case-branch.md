# rollup-708: a rollup evaluated a `CASE` branch for excluded rows

**Found by** a model tester of rollups.

**Symptom.** `sum(CASE WHEN NOT lanes.is_test THEN quantity * price END)` worked six times, and then failed with 22003.

**Cause.** The branch became a key of the automatic rollup, whose scan evaluates it for every row.

**Fix.** That of [rollup-704](rollup-704-rollup-sums-excluded-rows.md).

**Test.** `RollupEquivalenceTest.automaticRollupEvaluatesNoGuardedBranch`, which failed before the fix.

**Cost.** Such a query runs twice, until the advisor drops the rollup because it skips most files or has had no successful use for 8 days.
