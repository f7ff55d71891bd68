# operations-711: a worker deleted the files in another cluster's directory (open for a path in use)

**Found by** a model tester of earlier leads.

**Symptom.** Another cluster's directory, whose `files/owner` was damaged or missing, was added to `storage-directories`. All its data files were deleted within seconds.

**Cause.** An unknown owner was accepted. All clusters use the same file ids, so the files counted as corrupt duplicates.

**Fix.** The directory's `cluster-id` decides if it has one. Otherwise a directory with replicas and no intact owner fails, unless the worker has used that path before.

**Test.** `StorageDirectoriesTest.aNewDirectoryWithReplicasNeedsAnIntactOwner`.
`ForeignDiskTest` puts a foreign directory without `owner` and `cluster-id` at a path in use, and is expected to fail: the worker opens it without an alert. It stops there, before the deletion of the files.

**Cost.** A worker that has lost both its data directory and a disk's `owner` needs the operator, as the message says. A foreign disk without either file that is mounted at a path which the worker already uses is still taken for its own.
