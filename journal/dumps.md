# What pg_dump and psql see of newer objects

**Problem.** A dump silently lacked indexes, rollups and SQL functions, so views and policies that call a function did not restore, and neither did a partitioned materialized view.
An external table became an ordinary one, with all of the lake's rows. `\d`, JDBC and SQLAlchemy saw no index, and `\d` no key. pg_dump cannot be changed, so the catalog must describe each object in its terms.

| Object | Listed as | Rejected |
|---|---|---|
| Primary key | An index with a constraint, so it is added after the rows | Table options, as before, which PostgreSQL cannot restore. They still parse |
| Rollup | An index on an expression. pg_dump copies `pg_get_indexdef`, which sets the rollup's time zone around `CREATE ROLLUP` | A table option, since it would be maintained during the restore; a rule or trigger, which `\d` would show under that heading |
| External table | For a session with an empty search path, a partitioned table, whose rows pg_dump skips | A foreign table: pg_dump would keep its grants and omit its policies. The same kind for all sessions: tools that list only `TABLE` would miss it |

A dump lists an external table's columns, and the restore refreshes them. Inferring them anew could change their order, on which a view's `*` depends.

**Calls.** A view keeps the function that it first called, but a restore resolves the name again, without a search path and among all overloads. So printing adds the schema, and casts the arguments if a later overload would win.

**`int2vector`.** Clients use `indkey` as an array, and also parse its text, `1 2`. A type of its own would need a case in every kernel and codec. `CatalogVectors` instead prints those five catalog columns
that way where a query returns them or casts them to text. Their subscripts still start at 1.

`DumpTest` failed before, and restores each dump twice.
