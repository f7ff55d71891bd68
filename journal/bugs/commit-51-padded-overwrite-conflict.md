# commit-51: during an upgrade, an overwrite of a bpchar partition always failed with 40001

**Found by** a model tester of the fix of [answer-26](answer-26-padded-partition-key.md), which had caused it. It was in no release.

**Cause.** The worker counted the partition's rows without the key's padding, and the catalog, below feature level 4, with it.

**Fix.** Both count by the cluster's level.

**Test.** `ConflictDetectorTest.unchangedRowsOfAPaddedKeyAreNoConflictAtAnyFeatureLevel` fails without the fix. The tester's script passes.

**Cost.** None.
