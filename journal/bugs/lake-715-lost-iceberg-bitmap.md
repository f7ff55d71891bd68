# lake-715: `REFRESH ... FULL` did not rebuild a lost bitmap

**Found by** a model tester of the journal's leads.

**Symptom.** After all replicas of a vector file were lost, queries and backups failed for good, although the Iceberg files were intact.

**Cause.** `FULL` compared only the versions of the data files.

**Fix.** It derives the deleted rows of every file that has any again.

**Test.** `IcebergEntriesTest.fullRefreshDerivesALostBitmapAgain`.

**Cost.** `FULL` reads all delete files, and replaces those entries.
