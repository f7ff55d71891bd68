# lake-710: pyarrow read no rows from an export that is partitioned by `_day`

**Found by** a model tester of the connectors.

**Symptom.** pyarrow skipped the directories `_day=...`, and DuckDB showed the key `a b` as `a%20b`.

**Cause.** Every key became a directory, whatever its name.

**Fix.** A key whose name starts with `_` or `.`, or needs an escape, is stored in the files.

**Test.** `IcebergExportTest.plainExportStoresAKeyWhoseDirectoryOthersMisread`.

**Cost.** `nyala load --create` of such a tree does not partition by that key, unless `--partition-by` names it.
