# lake-721: the value of an Iceberg identity partition read as NULL (open)

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** A migrated file with an unfilled column of the key's name gave NULL, and so did a file that lacks a struct field which is a partition source.

**Cause.** The name mapping took precedence over the partition, and only whole columns have defaults.

**Fix.** The column mapping of a partition spec omits the names of its identity columns, so a file without field ids gets the partition's value. For a nested source, a refresh reads the footer, and fails with 0A000 if the field is missing, as it does for the default of a nested field. Iceberg's writers always store that field.

**Test.** `IcebergEntriesTest.identityPartitionPrecedesTheNameMapping` and `nestedFieldThatOnlyThePartitionHasIsRefused`.

**Cost.** The first refresh replaces the entries of a table that has both a name mapping and an identity partition.

**Open.** `IcebergEntriesTest.nestedFieldThatOnlyThePartitionHasGetsItsValue` is expected to fail: the refresh is refused, although the partition has the missing field's value.
