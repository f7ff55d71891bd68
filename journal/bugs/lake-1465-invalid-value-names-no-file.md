# lake-1465: the error for an invalid external value named no file

**Found by** a model developer, in the comparison that found [lake-1464](lake-1464-zero-byte-from-external-table.md).

**Symptom.** A date out of range, a text that is too long, and binary data in a text column named only the column, in a tree of any size.

**Cause.** A scan added the URL only to the errors of the Parquet reader.

**Fix.** It adds it to those of `ValueValidator` too. A role that cannot read the whole table gets neither, as for every error with a URL.

**Test.** `ForeignValuesTest.edgeValueHasOneOutcomeInEveryPositionAndOnEveryPath`. Four of its cases failed before.
