# commit-3: rebuilds omitted writes, and schema changes undid each other

**Found by** a model reviewer, whose script compared pairs of transactions with both serial orders (66 of 1,089 matched neither), and
a model tester of access, who saw `RENAME TO` undo a concurrent `SET SCHEMA`.

**Cause and fix.** Those of [commit-1](commit-1-verified-definitions.md) and [commit-2](commit-2-column-migration.md). A
rebuild that renames first and copies afterwards is a migration too. `CREATE TABLE (LIKE t)` counts as a read of the columns of `t`.
`UNDROP` verifies which drop it restores. An INSERT under REPEATABLE READ no longer goes to a table that was swapped out.

**Tests.** `TransactionPairTest.twoCommittedTransactionsMatchASerialOrder` found 117 anomalies before the fix, and finds none.
`concurrent_commits_match_no_serial_order.py` and `concurrent_rename_loses_schema_change.py` pass.
With `--all-pairs` the former finds one anomaly in 1,089 pairs, the
permitted `CREATE TABLE` during `REVOKE ... ON ALL TABLES`.

**Cost.** A rename of a table that the transaction has read fails with 40001 if the table's rows have changed since.
