# lake-951: an export through another worker was refused after a rename

**Found by** a model tester of regressions, before any release had it.

**Symptom.** After a rename and an `INSERT`, the export named its own table as another one.

**Cause.** The fix of [lake-943](lake-943-export-from-another-cluster.md) identified the cluster by the address of the connection.

**Fix.** It uses the lowest address in `system.nodes`.

**Test.** `IcebergExportTest.recreatedClusterWithEqualFileIdsIsExportedAgain`.
