# lake-725: an Iceberg `uuid` without Parquet's annotation was refused

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** `CREATE EXTERNAL TABLE` failed with 42804 on files of Iceberg 0.11 and of pyarrow up to 20.

**Cause.** No conversion led from 16 fixed bytes to `uuid`.

**Fix.** Such a column is read as a UUID where the Iceberg schema says so. Imports still refuse it, so no stored file depends on the conversion.

**Test.** `IcebergEntriesTest.uuidIsReadFromBytesWithoutAnAnnotation`.

**Cost.** The bounds of `fixed[16]` columns in footers are not used.
