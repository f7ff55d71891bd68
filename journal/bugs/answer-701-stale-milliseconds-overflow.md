# answer-701: Parquet files with millisecond timestamps were unreadable

**Found by** a model tester of the optimizer and the operators.

**Symptom.** Queries and imports of valid files with `TIMESTAMP(MILLIS)` or `TIME(MILLIS)` in pages without a dictionary failed with XX001, also in tables that 0.4 had imported and read.

**Cause.** `LogicalValues` scaled the whole array of a vector. Since 0.5 that array comes from a pool and may be longer, so its tail was multiplied by 1,000 at each reuse until it overflowed.

**Fix.** The loop ends at the vector's size. To find siblings, `ArrayPool` with assertions returns oversized arrays of extreme values, and overwrites them when they are recycled. The unit tests of Parquet now read through a pool, and `bin/test` enables that assertion in every node.

**Cost.** None. No stored value was wrong.

**Test.** With the poisoned pool, ten cases of `InteroperabilityTest` failed before the fix, all on milliseconds. They cover each encoding of pyarrow and each type of DuckDB.
