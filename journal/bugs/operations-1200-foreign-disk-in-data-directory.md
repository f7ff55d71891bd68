# operations-1200: a foreign disk without an owner was adopted at `files` in the data directory

**Found by** a model tester of the fix of [operations-711](operations-711-foreign-directory-loses-files.md).

**Symptom.** The worker overwrote all four replicas on that disk within seconds of the first reads.

**Cause.** The data directory was checked only against an intact owner, and had no recorded identity.

**Fix.** It has one now. Replicas without an owner are refused if that identity has changed, unless the whole data directory is a copy.

**Test.** A case of `StorageDirectoriesTest`, which was written with the fix. The tester's script showed the bug.

**What that left.** At the first start of 0.6, and the first after a move or copy of the data directory, there was no identity to compare, and the disk was adopted.

**Second fix.** `files` now needs the same proof as any storage directory: its owner, a `cluster-id` in it, or a recorded identity. Every release that writes a `cluster-id` also writes the owner, as soon as it knows the cluster.
A data directory without a `cluster-id`, as those of 0.1 and 0.2, is accepted, and its identity is recorded.

**Test.** The two cases of `ForeignDiskTest` failed before it. `replicasWithoutAnOwnerInTheDataDirectoryNeedAnotherProof` replaces the test above, which required the adoption. It has the upgrade from 0.2, a copy and the remedy.

**Cost.** An own `files` that has lost its owner just before such a start needs the operator, who copies `cluster-id` into it.
