# lake-821: an Iceberg table shows excluded fields and renamed excluded columns (open)

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** `exclude_columns = 'contact.phone'` omits that field of a struct from a Parquet tree, but an Iceberg table shows it, without a warning. An excluded column
that Iceberg renames also appears, with all its values, at the next refresh.

**Cause.** `IcebergSource.describeShape` (`IcebergSource.java:134`) compares the option only with the current names of the top-level fields.

**Proposed fix, not built.** Remove the listed paths from the Iceberg type before converting it, and keep the ids of the excluded fields in the refresh state.

**Test.** `KnownExportBugsTest#icebergTableOmitsExcludedField` and `#icebergTableOmitsExcludedColumnAfterRename`.
