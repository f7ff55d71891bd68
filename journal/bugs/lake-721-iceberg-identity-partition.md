# lake-721: the value of an Iceberg identity partition read as NULL

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** A migrated file with an unfilled column of the key's name gave NULL, and so did a file that lacks a struct field which is a partition source.

**Cause.** The name mapping took precedence over the partition, and only whole columns had defaults.

**Fix.** The column mapping of a partition spec omits the names of its identity sources at any depth, so a file without field ids gets the partition's value. A file's entry holds the values of nested sources
by field id. `FieldProjection` gives one to a missing field wherever its struct is not NULL, and creates a missing struct or column around it. Equality deletes read the same values.

A first fix read the footer, and refused a file without the nested field with 0A000.

**Test.** `IcebergEntriesTest.identityPartitionPrecedesTheNameMapping` and `nestedFieldThatOnlyThePartitionHasGetsItsValue`, whose first case was a known failure. The test of the refusal is removed.

**Cost.** The first refresh replaces the entries of a table that has a nested identity partition, or both a name mapping and an identity partition. A worker of 0.5 still reads such a field as NULL.
