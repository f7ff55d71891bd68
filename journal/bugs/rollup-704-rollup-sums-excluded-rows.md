# rollup-704: a rollup summed rows that the query excludes, and failed on them

**Found by** a model tester of rollups.

**Symptom.** `avg(value) FILTER (WHERE sensor_id <> 1)` failed with 22003 because of that sensor's values, and so did a role whose policy hides it.

**Cause.** The scan of an uncovered file computes the rollup's measures for all its rows. `FILTER` on keys, joins and guards apply only to the resulting groups.

**Fix.** A statement that reads a rollup and fails because of its rows or its memory is planned again without rollups, and that attempt decides. Results are spooled, so the client sees nothing of the first one. Plans that cannot be replaced, such as key checks, use no rollups. Hidden rows need more, since the time of a second attempt would reveal them: see [rollup-700](rollup-700-automatic-rollup-reveals-hidden-values.md).

| Other option | Why not |
|---|---|
| Match only what cannot fail | Every sum of `double precision` and every unit of a time would lose its rollup beside a join, since `date_trunc` can leave the range of its type. That is the commonest use |
| An overflow flag in each state | It changes the stored and exchanged states, and misses expressions |

**Test.** `RollupEquivalenceTest` runs each registered aggregate on failing values in filtered, joined and hidden rows, over covered, uncovered and empty entries of a native and an external table. It failed before the fix.

**Cost.** A failing query that matches a rollup runs twice, and so does one with an overflow in an excluded row. All six rollups of the freight mix [still match](../leads-of-answers-and-files-0.6.md#the-freight-queries-that-lost-a-rollup). The benchmark was not run again.
