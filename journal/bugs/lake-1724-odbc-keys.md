# lake-1724: psqlODBC finds no primary key, and `SQLStatistics` crashes the client

Found by a model tester of clients and connectors, with psqlODBC 17.00.0002. Release 0.5 has it.

**Symptom.** `SQLPrimaryKeys` returned no row. `SQLStatistics` returned 49 wrong rows for a key of one column, and crashed the client's process for one of two. peewee listed the key `(id, day)` as `['day', '']`.
The same tester saw `describeTable` of Sequelize 6 fail, since `pg_statio_all_tables` does not exist.

**Cause.** `CatalogVectors` sends `indkey` with the OID of `text`, and the driver appears to decode it by that OID. `pg_attribute` has no rows for an index, and the subscripts of `indkey` start at 1 instead of 0.

**Postponed in 0.6,** for two reasons:

- Subscripts from 0 would break programs and stored views that follow the docs of 0.5. Rows in `pg_attribute` without them would report a part of a composite key, which is worse than none.
- The OID of `int2vector` needs a row in `pg_type` and a binary encoding, and changes what every driver and `pg_dump` receive. That was judged too risky at the end of this release.

## Fix

`int2vector` and `oidvector` are now `DataType`s: arrays with a modifier, their own OID, the text `1 2`, and a binary form with lower bound 0. `pg_attribute` has the columns of indexes.

| Option | Result |
|---|---|
| Keep recognizing the system columns by identity in the analyzer | A `WITH` query, `GROUP BY` or `UNION` allocates another column, whose subscripts would silently start at 1 again |
| A new `TypeKind` | Every array function and kernel would need a case, and workers of 0.6 could not decode it |
| **An array type with a modifier** | It follows the value through any query, and kernels see an array |

`CatalogVectors` shifts subscripts, slices, `array_lower`, `array_upper`, `array_position` and `generate_subscripts` when it binds them, also below a cast to an array. It refuses `array_dims`, `array_positions` and the reverse order of `generate_subscripts`.
Views of dialect 4 and earlier keep subscripts from 1, and `pg_dump` refuses one that has any, since its text would now mean the next element. That was tried by hand on a cluster of 0.6, and has no test. No table stores the type: `CREATE TABLE AS` makes it text, as before.

**Differences that remain.** An array that is computed from a vector, as by `array_append` or by a cast in a subquery, starts at 1. The name of an index is no `regclass`. Sequelize's `pg_statio_all_tables` is still missing.

**Tests.** `test_odbc.py` with psqlODBC 13.02, whose tests of keys and indexes failed before; `CatalogVectorTest`; the binary form in `test_psycopg.py`.
