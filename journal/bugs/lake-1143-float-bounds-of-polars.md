# lake-1143: a filter on a file of Polars lost rows if a float column had a NaN

**Found by** a model tester of clients and connectors.

**Symptom.** `WHERE reading < 1000` on an external table returned 0 rows instead of 1,000, for a file of Polars 1.44.2. `IMPORT FILES` refused that file.

**Cause.** That writer's bounds of a chunk omit each page that has a NaN, so the minimum is too high. The tester also saw wrong bounds of its `Int128`.

**Fix.** `StatisticsDefects` ignores the bounds of floats and of fixed bytes without an annotation, in every version of that writer. The first refresh by this release replaces the stored ones.

**Cost.** Those columns do not prune, also after an import.

**Test.** `ForeignValuesTest.floatBoundsOfPolarsAreIgnored`, which edits a footer and failed before.
