# lake-1724: psqlODBC finds no primary key, and `SQLStatistics` crashes the client

**Open.** Found by a model tester of clients and connectors, with psqlODBC 17.00.0002. Release 0.5 has it.

**Symptom.** `SQLPrimaryKeys` returned no row. `SQLStatistics` returned 49 wrong rows for a key of one column, and crashed the client's process for one of two. peewee listed the key `(id, day)` as `['day', '']`.
The same tester saw `describeTable` of Sequelize 6 fail, since `pg_statio_all_tables` does not exist.

**Cause.** `CatalogVectors` sends `indkey` with the OID of `text`, and the driver appears to decode it by that OID. `pg_attribute` has no rows for an index, and the subscripts of `indkey` start at 1 instead of 0.

**Fix.** None was attempted. The two parts that were considered:

- Subscripts from 0 would break programs and stored views that follow the docs of 0.5. Rows in `pg_attribute` without them would report a part of a composite key, which is worse than none.
- The OID of `int2vector` needs a row in `pg_type` and a binary encoding, and changes what every driver and `pg_dump` receive. That was judged too risky at the end of this release.

**Test.** `PrimaryKeyTest.odbcListsTheKey`, which is expected to fail. No test covers the crash.
