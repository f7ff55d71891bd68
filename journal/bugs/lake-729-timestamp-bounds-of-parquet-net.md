# lake-729: a file of Parquet.Net lost rows by its timestamp bounds

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** A condition missed rows of a test file from Parquet.Net 4.25.

**Cause.** The bounds in that file do not cover its values.

**Fix.** `StatisticsDefects` ignores the timestamp bounds of every version of that writer, since the affected versions are unknown.

**Test.** `ForeignValuesTest.timestampBoundsOfParquetNetAreIgnored`. It edits a footer; the tester's file was not at hand.

**Cost.** Those columns do not prune.
