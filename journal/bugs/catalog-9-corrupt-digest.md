# catalog-9: one corrupt checksum file on one replica stopped all writes

**Found by** a model tester of the catalog.

**Symptom.** A follower restarted with a flipped bit in a snapshot's `.md5` file, and ran at version 0 without an alert. Once it was
elected, all writes failed with 57P03.

**Cause.** Ratis reports no snapshot if any `.md5` file is malformed, and the state machine started empty on a purged log.

**Fix.** The digest is computed again at each start, and a log that does not continue its snapshot is set aside.
[catalog-8](catalog-8-raft-files.md) has the shared mechanism and its cost.

**Test.** `CatalogStorageFaultTest.onlyReplicaServesAllCommitsAfterDamage`, which failed on 6b86ebf8. Both variants of
`corrupt_catalog_file_wedges_all_writes.py` exit with 0.
