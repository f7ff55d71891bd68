# load-190: a truncated transactional Hive table loaded its former rows

**Found by** a model tester of the fix of [load-63](load-63-hive-transactional-tree.md). The trees were built by hand, not by Hive or Impala.

**Symptom.** `base_0000001` with rows, beside a `base_0000002` that is empty or has only a marker, loaded those rows. That is how a `TRUNCATE` looks until the cleaner has run.
A compacted table with `_metadata_acid` or `_orc_acid_version` in its base needed `--skip-hidden-files`.

**Cause.** The check derived the directories from the paths of the data files.

**Fix.** The listing of each worker also has its base directories. A worker of `6e1d1183` reports none, so an empty base that only such a worker has is missed. Both names are markers.

**Test.** `ForeignTreeTest.refusesATruncatedTransactionalHiveTable` and `loadsACompactedHiveTableWithItsMarkers` failed before the fix.
