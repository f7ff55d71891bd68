# operations-1200: a foreign disk without an owner was adopted at `files` in the data directory

**Found by** a model tester of the fix of [operations-711](operations-711-foreign-directory-loses-files.md).

**Symptom.** The worker overwrote all four replicas on that disk within seconds of the first reads.

**Cause.** The data directory was checked only against an intact owner, and had no recorded identity.

**Fix.** It has one now. Replicas without an owner are refused if that identity has changed, unless the whole data directory is a copy.

**Test.** `StorageDirectoriesTest.replicasWithoutAnOwnerInTheDataDirectoryAreUsedUnlessOnlyTheyWereReplaced`, which was written with the fix. The tester's script showed the bug.

**Cost.** An own `files` that was moved to another disk and has also lost its owner needs the operator. At the first start of 0.6, and the first after a move or copy of the data directory, there is no identity to compare. Its `cluster-id` then stands for `files` too.

**Open.** `ForeignDiskTest` shows the adoption after an upgrade and after a move, as a known bug. No known-bug test covers a copy.
