# catalog-44: a flipped bit in a pack's format version, or in an old `cluster-id`, stopped a node

**Found by** a model developer, as the remainders of [catalog-8](catalog-8-raft-files.md), [catalog-14](catalog-14-unchecked-headers.md) and [catalog-34](catalog-34-cluster-id-checksum.md). Seen only in unit tests.

**Symptom.** The node exited at every start, with an error that named a later format version or two cluster ids.

**Cause.** No checksum covers the format version of a worker's pack or a catalog's snapshot, and any other value counted as a later release's. An upgraded directory kept the `cluster-id` of version 1, which has no checksum, for good.

**Fix.** A version that differs from 1 in a single bit counts as corruption, so the node recovers as from any corrupt file. Later releases must skip those values: 3, 5, 9 and so on.
`cluster-id` is written again with its checksum once the feature level has risen, after which no earlier release can open the directory anyway.

**Test.** `FileMetadataStorageTest.flippedBitInTheFormatVersionGivesAnEmptyReplica` and `ClusterIdentityTest.fileOfVersion1GetsItsChecksumOnlyOnRequest`, which failed before the fix.
`laterFormatVersionIsRefusedByName` used version 9, and now uses 2.

**Cost.** None.
