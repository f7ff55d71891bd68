# lake-1720: Iceberg's equality deletes on a `uuid` key were ignored

**Found by** a model tester of clients and connectors. Release 0.5 has it.

**Symptom.** 1,000 rows and 100 upserts read as 1,100 rows. Iceberg's own Java reader returns the same.

**Cause.** The library's planner omits a delete file whose bounds miss those of the data file. It compares UUIDs as signed numbers, while Parquet's writer orders them as unsigned.
It also trusts inverted bounds, and those of floats, which omit NaN. Both lost deletes in the tests.

**Fix.** `EqualityDeleteIndex` assigns equality deletes by sequence number and partition, and prunes by the bounds that a scan would trust. The planner still assigns position deletes.
The list of deletes is part of an entry, so the first refresh replaces the affected ones.

**Cost.** Delete manifests are read twice. A delete on a float or random `uuid` key makes the refresh read that key in every older file of its partition, so a stream of such upserts takes quadratic time ([lake-1880](lake-1880-ascending-uuids-refresh-slowly.md)).

**Test.** `IcebergEntriesTest.equalityDeleteAppliesDespiteUnreliableBounds` and `equalityDeleteSkipsOnlyFilesWithValidDisjointBounds`, whose four cases failed before.
