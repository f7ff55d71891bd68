# lake-943: a table of another cluster with the same id replaced an Iceberg export

**Found by** a model tester of the fix of [lake-727](lake-727-export-replaces-another-table.md).

**Symptom.** The export succeeded, and the current snapshot had the rows of the other table.

**Cause.** An equal id with another name was taken for a rename, but each cluster issues the same ids.

**Fix.** A rename also needs an unchanged partition, or the same lowest address of a worker, whose digest each snapshot records as `nyala.source-address`. SQL shows no id of the cluster.

**Test.** `IcebergExportTest.recreatedClusterWithEqualFileIdsIsExportedAgain` and `exportOfAnotherTableIsNotReplaced`.

**Cost.** An export is refused after a rename, a change of every partition and a change of that address. A table of the same name in another cluster still replaces the export, as a restored one must.
