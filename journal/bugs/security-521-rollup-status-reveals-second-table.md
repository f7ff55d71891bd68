# `system.rollups` revealed values of a second table

A role that could read only the first table of a rollup saw its `error`, such as `invalid input syntax for type integer: "code 7919"`, with a value of the second table. Its sizes depend on those rows too.

**Fix.** The row needs `SELECT` without a policy on both tables. A rollup that is invalid in the reader's snapshot shows only the reason for that, since the owner of the first table can invalidate it in a transaction.
`JoinRollupTest.isListedOnlyForRolesThatMayReadBothTables` failed before.
