# lake-722: filters returned the NULL rows of dictionary columns

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** `status = 'held'` returned NULL rows, and `IS NULL` none, on files of pyarrow 5 and for a required dictionary field of pyarrow 25.

**Cause.** Both record a null count of 0, and a condition that the bounds satisfy is not evaluated.

**Fix.** `StatisticsDefects` takes a count of 0 for unknown in the binary columns of Arrow before version 11, and in any required nested field of another writer. It also drops the bounds of those binary columns, since these versions are reported to omit later dictionaries, which was not reproduced, and the bounds of an unknown logical type. The first refresh by this release verifies all entries, and replaces those that differ; see [lake-709](lake-709-truncated-nanosecond-bounds.md).

**Test.** `ForeignValuesTest.wrongNullCountOfArrowIsIgnored`.

**Cost.** Text columns of files from Arrow 10 or earlier no longer prune, also after an import.
