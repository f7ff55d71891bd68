# lake-724: inverted bounds in a manifest pruned rows

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** With the bounds 9 and 1, `id = 5` found no row.

**Cause.** Only the bounds of footers were checked.

**Fix.** Footers and manifests share `ValueBounds.ofStatistics`. In a table with a name mapping, bounds of dates and timestamps before 1900 are unknown too, since the files may use the hybrid calendar. The first refresh by this release verifies all entries, and replaces those that differ; see [lake-709](lake-709-truncated-nanosecond-bounds.md).

**Test.** `IcebergEntriesTest.invertedBoundsPruneNothing`.
