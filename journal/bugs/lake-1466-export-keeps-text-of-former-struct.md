# lake-1466: an Iceberg export kept the text of a struct's former type

**Found by** a model tester of recorded histories, as a lead.

**Symptom.** A struct with an `interval` or a `time` is exported as text. After a field was added to it or widened, later exports kept the old text of unchanged partitions.

**Cause.** Neither the table's files nor the Iceberg schema had changed.

**Fix.** The key of each exported partition includes the types of such columns.

**Cost.** Adding or dropping such a column rewrites all partitions, as does the first export by 0.6 of a table that has one.

**Test.** `IcebergExportTest.structThatIsExportedAsTextIsWrittenAgainAfterAChangeOfItsType`, which failed before.
