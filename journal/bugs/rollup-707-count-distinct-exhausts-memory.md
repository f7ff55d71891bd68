# rollup-707: an automatic rollup made `count(DISTINCT)` of an external table fail with 53200

**Found by** a model tester of rollups.

**Symptom.** A count of 4.8 million random `bigint` values took 0.6 s, and from about its seventh execution failed after 24 to 58 s.

**Cause.** A distinct count of 0 means unknown, and was taken as no values.

**Fix.** `ValueSet` takes the row count then. A statement that still runs out of memory is [planned again without rollups](rollup-704-rollup-sums-excluded-rows.md).

**Test.** `RollupBuildTest.sparseDistinctValuesGetNoBitmaps`, for an external table.

**Cost.** None measured.
