# load-14: unnormalized jsonb, and merged partition values

**Found by** a model tester of the clients.

**Symptom.** An export that pyarrow had edited loaded `jsonb` without normalization. An export gave `1 mon` and `30 days` one
directory.

**Cause.** The footer key that marks `jsonb` was trusted, and other writers preserve it. The export selected partitions with `=`.

**Fix.** A load always normalizes `jsonb`. An import cannot, so it refuses a marked column of another writer. The export tells
partitions apart by their text, which also works for `json` keys. An import compares the key values of a file exactly.

**Test.** `LoadInputTest.normalizesJsonbThatAnotherProgramHasRewritten` and
`ExportTest.keepsPartitionValuesApartThatCompareAsEqual`.
Both failed before the fix, and both original scripts pass.

**Cost.** A load parses each `jsonb` value. The export runs one `SELECT DISTINCT` over the key. Not measured.
