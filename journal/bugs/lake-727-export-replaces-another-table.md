# lake-727: an export replaced another table's Iceberg directory

**Found by** a model tester of the connectors.

**Symptom.** A mistaken directory lost its table without a message.

**Cause.** Any other table id started a new Iceberg table, which is meant for a table that was dropped and created again.

**Fix.** Each snapshot records its table's name as `nyala.source`, and an export with another id and another name is refused. A directory of release 0.5 is protected from its next export on.

**Test.** `IcebergExportTest.exportOfAnotherTableIsNotReplaced`.
