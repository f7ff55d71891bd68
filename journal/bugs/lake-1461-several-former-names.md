# lake-1461: among several former names, a migrated Iceberg file gave a dropped column

**Found by** a model developer who followed the limit that [lake-1109](lake-1109-reused-name-in-name-mapping.md) recorded.

**Symptom.** `fixed_code` is renamed twice, each time to the name of a dropped column. A file without field ids that has all three columns returned the values of a dropped one.

**Cause.** The former names were tried in alphabetical order.

**Fix.** They are tried in the order of the table's schemas. A name that no retained schema has comes first, since expiry removes the oldest schemas.

**Cost.** The next refresh replaces the entries of a table whose mapping changes its order.

**Test.** `IcebergEntriesTest.fileWithSeveralNamesOfAFieldIsReadByTheEarliestOne`, which failed before.
