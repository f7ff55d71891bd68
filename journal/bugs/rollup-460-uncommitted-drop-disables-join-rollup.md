# An uncommitted drop disabled a rollup of two tables

A transaction dropped the second table, aggregated the first, and rolled back. Its coordinator then ignored the rollup until the next commit. No result was wrong.

**Cause.** `RollupCatalog` cached the failed derivation by the metadata version, which a transaction's snapshot shares with the committed one.

**Fix.** A failure is cached only for its snapshot object. `JoinRollupTest.followsTheSchemaOfTheSecondTable` failed before.
