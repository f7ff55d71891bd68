# lake-821: an Iceberg table shows excluded fields and renamed excluded columns

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** `exclude_columns = 'contact.phone'` omits that field of a struct from a Parquet tree, but an Iceberg table shows it, without a warning. An excluded column
that Iceberg renames also appears, with all its values, at the next refresh.

**Cause.** `IcebergSource.describeShape` compares the option only with the current names of the top-level fields.

**Fix.** `ExcludedIcebergFields` resolves the option to field ids in all schemas of the table, and removes those from the current one. A column that the last refresh omitted stays omitted. A column that the external table has is omitted only by its current name.

**Test.** `ExternalCopyTest#icebergTableOmitsExcludedField` and `#icebergTableOmitsExcludedColumnAfterRename`.

**Cost.** A nested field that once had an excluded name is omitted too.
