# lake-1110: two spellings of a key were refused although the files have the column

**Found by** a model tester of clients and connectors, as a lead. Never released.

**Symptom.** `CREATE EXTERNAL TABLE` failed on `k=2026-01-01` beside `k=2026-01-01 00%3A00%3A00`, with a hint that could not help.

**Cause.** The check of [lake-703](lake-703-merged-partition-directories.md) assumed that the type was inferred from the names.

**Fix.** Two spellings are accepted if the first file of each directory has the column.

**Test.** `ForeignValuesTest.directoriesMaySpellAValueOfTheirFilesInTwoWays`, which failed before.
