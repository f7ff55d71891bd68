# answer-707: AS OF has the current populated state

**Found by** a model tester of derived data.

**Symptom.** An unpopulated version read as empty, and a populated one failed with 55000 after `REFRESH ... WITH NO DATA`.

**Cause.** `PlanRunner` checked the current relation, and the undo log kept a definition only for a change of columns.

**Fix.** From feature level 7 it also keeps one when the state changes, and each scan's version is checked. A version with files counts as populated.

**Limit.** An empty version from before level 7 has the state at the next recorded change, until it expires.

**Test.** `MaterializedStateTest.earlierVersionHasItsOwnState`.
