# The leads about answers, definitions and files in 0.6

Model testers and reviewers left these leads without a reproduction. A model developer settled them. "Run" means that it was tried on a cluster of two workers, and "read" that only the code was examined.

## Bugs

| Lead | Bug |
|---|---|
| A `regclass[]` literal keeps a dropped table's id | [answer-1100](bugs/answer-1100-dropped-object-in-array-literal.md) |
| A string literal is ambiguous between overloads | [answer-1101](bugs/answer-1101-overload-for-untyped-argument.md) |
| `FORCE_NULL ("*")` | [lake-1102](bugs/lake-1102-quoted-name-in-copy-option.md) |
| An Arrow duration in a `bigint` column | [lake-1103](bugs/lake-1103-statistics-of-durations.md) |
| CR CR LF in a file of one column | [lake-1104](bugs/lake-1104-doubled-carriage-return.md) |
| `EXCLUDE_COLUMNS` in a mixed cluster | [lake-1105](bugs/lake-1105-excluded-column-in-a-mixed-cluster.md) |
| `MOVE 0` | [answer-1106](bugs/answer-1106-move-zero.md) |
| A script with a byte order mark | [lake-1107](bugs/lake-1107-script-with-byte-order-mark.md) |
| Errors that name `nyala_load_staging` | [lake-1108](bugs/lake-1108-upsert-error-names-staging-table.md) |
| A rename that reuses a name of the name mapping | [lake-1109](bugs/lake-1109-reused-name-in-name-mapping.md) |
| Two spellings of a key that the files store | [lake-1110](bugs/lake-1110-two-spellings-of-a-stored-key.md) |
| Wrong statistics from Polars | [lake-1143](bugs/lake-1143-float-bounds-of-polars.md) |

## Fixed earlier

| Lead | By |
|---|---|
| An S3 listing without a body | lake-890 |
| ORC from the zones `PST` and `EST`; ORC maps with NULL or nested keys | lake-701, lake-720 |
| The hybrid calendar and the name mapping of a migrated Iceberg table | `IcebergFiles.summarizeColumn`, lake-721 |
| An export replaces another table | lake-727 |
| Spreadsheet dates, Base64 and intervals without a unit in CSV | lake-728 |
| The bounds of an unknown logical type, of pyarrow 10 and of Parquet.Net | lake-722, lake-729 |
| `integer` followed by `numeric` or `real`; an external decimal beyond its precision | Run: the column is widened; the query fails with 22003 |
| Exported `real` and `bytea` keys | Run: they are columns of the files, and pyarrow and DuckDB read the right values |
| `'now'` in a function of a prepared statement; the literals of a function in a materialized view | answer-702. Run |
| An upsert warns that a kept column is NULL; an excluded column that the table has | lake-944, lake-717 |
| Outdated text about the `sed` command and `pg_proc` | Corrected in `docs/clients.md` |

## No bug

| Lead | Reason |
|---|---|
| The restore of a view that names itself in a literal | Run. It fails with 42P01 and names the view. A dump of the same view fails alike on PostgreSQL 15 |
| A recursive function of 0.5 fails `pg_dump` | Read. Every call of it fails with 54001, and its dump could not restore. The error names it, and its hint now says to drop it |
| Two keys named `t_pkey` | Run. A key is found through its table, so `ON CONFLICT ON CONSTRAINT`, `DROP INDEX` of an index with that name, and a dump and restore all work. Numbering the names, as PostgreSQL does, would break scripts that rotate tables and name the key. A restore into PostgreSQL needs distinct names |
| A materialized view over a dropped view cannot be restored | Run. `UNDROP` refuses it by name, as documented. Views have no history, and binding its query to a new view of the same name would change its meaning |
| `DROP INDEX` after `CREATE INDEX` on a temporary table | Run. The notice says that no index was created, so `DROP INDEX` fails with 42704, or drops a permanent index of that name. No result depends on an index. `docs/indexes.md` now says that the name stays free |
| An external table of 0.5 that declares and excludes one column | Read. The definition contradicts itself. The exclusion wins, since it may protect the values, and the changelog says so |
| A catalog's rename onto an unrestricted table | Read. Privileges belong to the name, which a job relies on when it swaps a private staging table into place. Whoever may rename in the catalog could also copy the rows. Now documented |
| A store that trickles bytes | Read. Since lake-826 it delays only its own bucket, unless four such buckets hold all connections. Slow requests are sent twice, and `statement_timeout` bounds a query. A minimum rate would fail slow links that work |
| `date` followed by `timestamp` fails a refresh | Run. It fails with 42804, names the file and column, and changes nothing. Stored bounds and partition values count days, so `ALTER COLUMN` has no such widening either. A new table over both files works. Now documented |
| An Iceberg export expires snapshots by one clock | Read. That is the clock which stamped them, as in Iceberg's own expiry. The last two snapshots always stay, so a jump loses no current row |
| `nan_count` is not read | Run with DuckDB 1.5.1, which writes no bounds beside a NaN. A maximum is trusted only from the versions that are known to do so |
| `WindowExecution.openBestRows` changes the order of ties | Run. A window with its own `ORDER BY` discards the sort of its subquery, and the order of its ties is not promised |
| The last digit of `exp` and `power` on `numeric` | Documented: Nyala rounds them correctly |
| Malformed dates are accepted | Run with ten spellings. The three that were accepted, such as `2026--01-01`, have stray separators and gave the evident date |
| answer-700 in a final step; answer-701 in compaction | Read. `Aggregation` has one path for both steps, and compaction uses the readers of a scan |
| SQLAlchemy reflects a rollup as an index | Run. `pg_dump` dumps a rollup only because the catalog lists it so. `docs/clients.md` now has the workaround |
| `RETURNING`, defaults, `\sf`, `pg_cursors`, `COMMENT ON FUNCTION`, the fields of a 23505 error, and the speed of a pgjdbc batch | Features and speed, which are outside this release |

## Not examined

A deadlock in the flush of buffered upserts at a `SAVEPOINT`; a commit error at Sync other than a duplicate key; files from Hive itself; a full disk or a power loss under an export; clusters of more than 17 workers.

## The enumerating tests

`StoredDefinitionTest` takes views, materialized views, policies and both forms of function through renames, moves, drops, `UNDROP` and changes of type, and then through a dump and restore, for an owner and a restricted role.
It lacked primary keys, rollups and prepared statements, which now have cases of their own, and pass.
`DefinitionEffectTest` shows that no listing, `EXPLAIN`, `PREPARE` or `CREATE` runs a call. It lacked `CREATE FUNCTION`, `LIKE`, `SHOW CREATE TABLE`, `pg_get_expr` and the `EXPLAIN` of `UPDATE` and `MERGE`, which pass.
