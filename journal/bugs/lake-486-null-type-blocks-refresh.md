# lake-486: a column that was always NULL blocked every refresh

**Symptom.** pandas writes a column without values as Parquet's null type, which an external table infers as `text`. Once a new file had numbers in it, each refresh failed with 42804.

**Cause.** A refresh only widens types, and the table does not record that `text` was a default.

**Fix.** If the statistics show only NULLs, the refresh reads the footers of the remaining files. If none gives the column a type, it is dropped and added again, as for an Iceberg field that cannot be converted.
Changing the type in place would keep its position and grants, but needs a new catalog change. Struct fields and array elements of the null type are not covered.

**Tests.** `ParquetTreeTest.columnWithoutATypeTakesThatOfItsFirstValues`, which was a known failure, and the two tests after it.
