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
| An index on Hive timestamps keeps old zone rules; a rollup does not | [lake-1460](bugs/lake-1460-index-keeps-old-zone-rules.md) |
| Several former names in a name mapping | [lake-1461](bugs/lake-1461-several-former-names.md) |
| Overloads with two untyped arguments | [answer-1462](bugs/answer-1462-other-overload-than-postgres.md) |
| Four silent buckets | [lake-1463](bugs/lake-1463-silent-buckets-hold-all-connections.md) |
| Indexes on unsigned integers that 0.5 imported | [lake-1820](bugs/lake-1820-imported-unsigned-integers-change.md) |
| `set_config` stores a zero byte | [lake-1822](bugs/lake-1822-zero-byte-in-a-setting.md) |
| A padded key beside Parquet's null type | [lake-1823](bugs/lake-1823-padded-key-beside-null-type.md) |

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
| `COPY` narrows types that imports refuse | Run with 22 values as a column, an element and a field. The five that fit were stored exactly, and the others failed. `COPY` rewrites the values; an import keeps the file, so its types must fit, as documented |
| Two keys named `t_pkey` | Run. A key is found through its table, so `ON CONFLICT ON CONSTRAINT`, `DROP INDEX` of an index with that name, and a dump and restore all work. Numbering the names, as PostgreSQL does, would break scripts that rotate tables and name the key. A restore into PostgreSQL needs distinct names |
| A materialized view over a dropped view cannot be restored | Run. `UNDROP` refuses it by name, as documented. Views have no history, and binding its query to a new view of the same name would change its meaning |
| `DROP INDEX` after `CREATE INDEX` on a temporary table | Run. The notice says that no index was created, so `DROP INDEX` fails with 42704, or drops a permanent index of that name. No result depends on an index. `docs/indexes.md` now says that the name stays free |
| An external table of 0.5 that declares and excludes one column | Read. The definition contradicts itself. The exclusion wins, since it may protect the values, and the changelog says so |
| A catalog's rename onto an unrestricted table | Read. Privileges belong to the name, which a job relies on when it swaps a private staging table into place. Whoever may rename in the catalog could also copy the rows. Now documented |
| A store that trickles bytes | Read. Since lake-826 and lake-1463 it delays only its own bucket. Slow requests are sent twice, and `statement_timeout` bounds a query. A minimum rate would fail slow links that work |
| `date` followed by `timestamp` fails a refresh | Run. It fails with 42804, names the file and column, and changes nothing. Stored bounds and partition values count days, so `ALTER COLUMN` has no such widening either. A new table over both files works. Now documented |
| An Iceberg export expires snapshots by one clock | Read. That is the clock which stamped them, as in Iceberg's own expiry. The last two snapshots always stay, so a jump loses no current row |
| `nan_count` is not read | Run with DuckDB 1.5.1, which writes no bounds beside a NaN. A maximum is trusted only from the versions that are known to do so |
| `WindowExecution.openBestRows` changes the order of ties | Run. A window with its own `ORDER BY` discards the sort of its subquery, and the order of its ties is not promised |
| The last digit of `exp` and `power` on `numeric` | Documented: Nyala rounds them correctly |
| Malformed dates are accepted | Run with ten spellings. The three that were accepted, such as `2026--01-01`, have stray separators and gave the evident date |
| answer-700 in a final step; answer-701 in compaction | Read. `Aggregation` has one path for both steps, and compaction uses the readers of a scan |
| SQLAlchemy reflects a rollup as an index | Run. `pg_dump` dumps a rollup only because the catalog lists it so. `docs/clients.md` now has the workaround |
| 343 of 4,300 queries with SQL functions and grouping sets differed from PostgreSQL 15 | Run again with the same generator against PostgreSQL 18, with its inlining and its cached plans turned off. 5 of 4,966 differ, and all were read. Each has a key that folds to a constant, as `coalesce(1 + 1, a)` does, for which PostgreSQL gives a value instead of NULL in a set that omits it |
| `{12.000,1.500}` in a file with semicolons loads as 12 and 1.5 | Run. In that notation a comma separates elements, so no region can use it for decimals, and PostgreSQL writes a `numeric(5,3)[]` just so. An array of integers refuses it. `LoadValueRulesTest` has both |
| `pg_dumpall --roles-only` fails | Run with versions 15 and 18. It reads the password verifiers from `pg_authid`, which Nyala does not expose. With `--no-role-passwords` it writes the roles, memberships and settings. Now documented |
| A deadlock of buffered upserts around a `SAVEPOINT` | Run six times with two tables in opposite orders. One commit fails with 40P01, and the other applies whole |
| A commit error at Sync other than a duplicate key | Run with 42710 in psycopg's `executemany`. The error has its SQLSTATE, and the connection stays usable |
| A full disk or a power loss under an export | A model tester ran 13 exports of 0.5 on a full disk: each failed, and the Iceberg table stayed readable. Power loss was read: data files, manifests and directories are synced before the rename that commits |
| `RETURNING`, defaults, `\sf`, `pg_cursors`, `COMMENT ON FUNCTION`, the fields of a 23505 error, and the speed of a pgjdbc batch | Features and speed, which are outside this release |

## Not examined

Files from a running Hive, beyond the tests' fixtures, and clusters of more than 17 workers.

## The enumerating tests

`StoredDefinitionTest` takes views, materialized views, policies and both forms of function through renames, moves, drops, `UNDROP` and changes of type, and then through a dump and restore, for an owner and a restricted role.
It lacked primary keys, rollups and prepared statements, which now have cases of their own, and pass.
`DefinitionEffectTest` shows that no listing, `EXPLAIN`, `PREPARE` or `CREATE` runs a call. It lacked `CREATE FUNCTION`, `LIKE`, `SHOW CREATE TABLE`, `pg_get_expr` and the `EXPLAIN` of `UPDATE` and `MERGE`, which pass.

`RollupEquivalenceTest` takes every storable aggregate through excluded failing rows on native and external tables, and on automatic rollups of a native table. Those of `double precision` also run on an automatic rollup of an external table. Every `DateField` runs on declared rollups of both kinds of table, and on automatic rollups of a native one, by units and as a key, with a failing time in an excluded row. The automatic cases found no defect. Three of the four fail if the retry without rollups and the fix of rollup-702 are removed.

`ForeignValuesTest.edgeValueHasOneOutcomeInEveryPositionAndOnEveryPath` takes 16 values through a column, a field, an element, a map's key and its value, on the four paths.
`edgeValueOfADirectoryHasOneOutcomeOnEveryPath` takes 19 directory names through the three paths that read trees. `IcebergEntriesTest` takes 21 values through a default, an identity partition and that of a field, which found [lake-1821](bugs/lake-1821-unchecked-iceberg-constants.md).
A script with 59 directory names found no wrong value, and two differences that stay: only `nyala load` reads `k=7.0` as an integer, and the error of an external table for an escape such as `%FF` quotes that text, but no path.
A wider comparison by script found lake-1464 and lake-1465. It also showed a difference that stays: `COPY` converts a value that fits a narrower type, while an import or an external table, which keep the file, refuse that type with 42804.

## The freight queries that lost a rollup

The 20 templates that are no lookups were planned without a cluster, on the metadata of the configurations `BASELINE` and `FLEET`, by 0.5 and by 0.6, with 8 to 15 sets of literals each.
The same eight match the same rollups of `benchmark/freight-rollups.sql` in both. One plan differs: in `FLEET`, `affected_customers`, a `count(DISTINCT)` over a join, no longer proposes an automatic rollup.
