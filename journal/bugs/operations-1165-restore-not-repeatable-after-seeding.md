# operations-1165: a restore that ended after seeding could not be repeated

**Found by** a model tester of the operator's tools.

**Symptom.** `cluster start --restore` was killed before it had started a node, and its repetition failed with "already has one". `backup restore --new-cluster` had such a window between its seed and its token.

**Cause.** The marker of an incomplete restore was deleted before any node started. The second command wrote the token last.

**Fix.** The repetition also replaces a cluster of which no node has ever locked its data directory, and none runs. Otherwise its hint says that a plain `cluster start` goes on with the restore. The token now precedes the seed.

**Test.** `BackupTest.aRestoreThatFailedBeforeItsNodesStartedCanOnlyBeRepeated` failed before the fix. No test kills the second command.

**Cost.** An interrupted command can leave an unused token in the backup directory.
