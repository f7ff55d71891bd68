# lake-1821: an Iceberg default or partition value escaped the rules for stored values

**Found by** a model developer who enumerated 21 edge values as a default, an identity partition and that of a struct's field. Release 0.5 has it.

**Symptom.** For a file without the column, an infinite date or timestamp was returned, and `CREATE TABLE AS` stored it. A partition value lost its nanoseconds without `allow_rounding`.

**Cause.** A scan validated only what it read from the file, and a refresh checked only defaults for nanoseconds.

**Fix.** A scan validates such a constant when it returns it, and derives no bounds from one that is out of range. A refresh refuses a partition value with nanoseconds if the file lacks its field.
Refusing every such partition was rejected: Iceberg's writers store the field, and the table's other columns are readable.

**Cost.** One comparison per batch. A refresh reads the footer of each new file in such a partition.

**Test.** `IcebergEntriesTest.edgeValueHasOneOutcomeAsDefaultAndAsPartition`, of which three cases failed before, and `partitionValueThatItsTypeLacksFailsNoOtherColumn`.
