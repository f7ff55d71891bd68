# lake-706: adding a `numeric` column discarded an export's snapshots

**Found by** a model tester of the connectors.

**Symptom.** The export started a new Iceberg table, and the next one deleted the files of the retained snapshots.

**Cause.** The scales of unconstrained numerics were stored by position, and were ignored once their count changed. The files of a replaced table were spared for one export only.

**Fix.** Each scale comes from the committed schema, by field id. A new table lists the last versions of those that it replaced in the property `nyala.replaced-versions`, and their files stay until the replacement is older than `--retain-hours`.

**Test.** `IcebergExportTest.numericColumnIsAddedAndDroppedWithoutANewTable` and `replacedTableStaysReadableForTheRetentionPeriod`.
