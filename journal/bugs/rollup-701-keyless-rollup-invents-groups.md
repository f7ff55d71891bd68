# rollup-701: a rollup without keys stored a group of no rows

**Found by** a model tester of rollups.

**Symptom.** `SELECT 'unsigned', count(*) ... GROUP BY 1` returned a row for an empty input, and a cross join returned the whole other table.

**Cause.** A build runs a complete aggregate, which without keys emits one row for an empty input.

**Fix.** The builder stores no group whose row count is 0. The release is part of a set's digest, so an upgraded worker deletes the entries of 0.5 and builds them again. Workers of 0.5 still have theirs during a rolling upgrade, so an upgraded coordinator uses a rollup without keys only from `Feature.EMPTY_ROLLUP_ENTRIES`. Automatic rollups of 0.5 are invalid in any other release.

**Test.** `RollupEquivalenceTest.fileWithoutMatchingRowsHasNoGroup`, which failed before the fix. In one rolling upgrade of three workers from 0.5, with its wrong entries on disk, every upgraded coordinator gave the right answers at each step.

**Cost.** Rollups without keys are unused until the feature level has risen.
