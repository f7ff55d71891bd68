# commit-1: TRUNCATE and DROP followed a concurrent rename

This entry also describes the mechanism that fixes commit-2 to commit-6.

**Found by** model testers of the catalog and of writes. An autocommit `TRUNCATE staging` beside a swap of names emptied the live
table in 30 of 60 tries. `DROP` of a table, schema or column erased the object that another session had just published.

**Cause.** A change names objects by id. Nothing checked that the names, definitions and rights from which its statement had
derived it still held at the commit.

**Fix.** `DefinitionChecks` derives verifications from each change, with the values of the statement's committed snapshot. They
precede the changes in the commit, and in the snapshot of every later statement.

- `VerifyDefinition(key, value)` compares one fact: a name, a column, a whole definition, a role's rights to an object, a role's
  memberships, its default privileges, or the last drop of a table. A kind of change without a case of its own verifies the name and
  the whole definition of its target, the schema, and the rights to both. `ChangeTargets` does not compile until it knows that target.
- `VerifyAppend` is weaker, so that loaders keep running: it fails only if a name denotes another object, or after a migration (commit-2).
- A skipped `IF [NOT] EXISTS` verifies the name that it looked up.
- `StatementRetry` executes a transaction of one statement again after such a conflict. A rejection does not wait for the worker's
  replica, so an empty commit first fetches the catalog's version.

Recording every lookup of `CatalogView` was the alternative. Catalog functions use the same lookups from other threads, and appends
would have needed exceptions in three commands, so the verifications derive from the changes.

**Tests.** `TransactionPairTest` runs all ordered pairs of 43 transactions against both serial orders. Before the fix 117 pairs
matched neither. It leaves out one pair, `CREATE TABLE` during `REVOKE ... ON ALL TABLES`. It also requires a transaction for each
kind of change (each transaction declares its kind), and that appends commit beside appends, compaction and eleven kinds of ALTER.
`DefinitionConflictTest` holds back the Sync of an autocommit statement to force the retry; 13 of its first 17 cases failed before
the fix. The original scripts `truncate_erases_swapped_table.py` and `drop_follows_concurrent_rename.py` pass. A small
freight run of 100 s, with 200 loads, 20 inserts or overwrites and 20 ALTERs, had no failed statement.

**Cost.** Two new kinds of change, from feature level 3 on. Until every node is upgraded, the worker verifies on its own snapshot,
which leaves a window of one commit's latency. Transactions that used to commit can fail with 40001, among them a `COPY` or an import
during a swap of its table. An append's commit grows by the names of its columns. Not timed.
