# operations-711: a worker deleted the files in another cluster's directory

**Found by** a model tester of earlier leads.

**Symptom.** Another cluster's directory, whose `files/owner` was damaged or missing, was added to `storage-directories`. All its data files were deleted within seconds.

**Cause.** An unknown owner was accepted. All clusters use the same file ids, so the files counted as corrupt duplicates.

**First fix.** The directory's `cluster-id` decides if it has one. Otherwise a directory with replicas and no intact owner failed, unless the worker had used that path before. A path proves nothing, so a foreign disk at a path in use was still adopted.

**Fix.** The data directory now records the inode number and modification time of each storage directory's `format-version`, in `disk-identities`. A directory with replicas needs one of three proofs: its owner, its `cluster-id`, or that identity.
A copied or moved directory has the first, and a disk with a damaged owner the third. The device number is left out, since it can change at a reboot. `mount-points` could not take the identity, because release 0.5 refuses a later version of that file.

A review of every call that deletes or overwrites a replica found two more cases, even with an intact owner:

| Case | Now |
|---|---|
| A foreign disk is mounted over a running worker's only directory. That stays online after its probe has failed, so deletion records and restorations changed its files, and the next reclamation overwrote its owner | `ReplicaDirectory` compares the identity before each deletion, installation and claim |
| `files` in the data directory is another cluster's. It was never checked | The directory fails if it has replicas, and its owner contradicts the worker's `cluster-id` |

**Test.** Five cases of `StorageDirectoriesTest`. The three new ones with a foreign disk failed before the fix. `ownDisksAreUsedAfterASwapACopyOrTheLossOfTheOwnerFile` has the valid inputs.

**Cost.** One `stat` per installed or deleted replica. A disk that has lost its owner needs the operator if it was also copied, if the data directory is lost too, or if that happens just before the first start of 0.6. The message names the file to copy.
