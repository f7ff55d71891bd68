# lake-947: a concatenation loaded only its first file if the last was larger

**Found by** a model tester of the fix of [lake-825](lake-825-copy-of-concatenated-parquet-drops-rows.md).

**Symptom.** 1,000 of 2,000 rows were stored.

**Cause.** The search for the boundary began after the last page that the footer refers to, which a smaller first file does not reach.

**Fix.** The gap between the footer and all that it refers to is the size of the earlier files, so the search covers that many bytes from the start. A valid file has no such gap, and needs no search.

**Test.** `LoadValueRulesTest.copyRefusesConcatenatedParquetFiles`.
