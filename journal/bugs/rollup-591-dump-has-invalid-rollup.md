# A dump held a rollup whose second table was dropped

**Cause.** `pg_index.indisvalid` was always true.

**Fix.** It is false for a rollup whose query no longer resolves, and `pg_dump` omits such indexes. The test is `JoinRollupTest.rollupWithoutItsSecondTableIsAnInvalidIndex`.
