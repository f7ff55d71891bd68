# lake-708: an excluded column's values appeared under a similar name

**Found by** a model tester of the connectors.

**Symptom.** With `exclude_columns = '_id'`, a file without `id` showed its `_id` as `id`.

**Cause.** A refresh matched all columns of a file, also without underscores, and ignored the option.

**Fix.** It uses the matching of [lake-717](lake-717-exclusion-of-similar-names.md). The first refresh by this release verifies all entries, and replaces those that differ; see [lake-709](lake-709-truncated-nanosecond-bounds.md).

**Test.** `ForeignValuesTest.excludedColumnSuppliesNoOther`.
