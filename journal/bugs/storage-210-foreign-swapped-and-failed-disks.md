# storage-210, -211 and -213: foreign, swapped and failed disks

All three came with `storage-directories`, and were in no release. A model tester found them.

## storage-210: a directory of another cluster lost its files

**Symptom.** A worker started with an added directory of a stopped cluster, and deleted all of its 20 files within 8 s.

**Cause.** Only the data directory was compared with the cluster id, and all clusters use the same file ids. The `owner` file exempted the foreign files from
reclamation, but each also counted as a corrupt duplicate.

**Fix.** A storage directory whose `owner` names another cluster is `failed`. An empty data directory takes the id of its storage directories, so that the
other nodes refuse the worker. Exempting the files from each kind of deletion was rejected: a new replica would still replace one with its name.
A directory without an intact `owner` file is still used.

## storage-211: swapped disks kept their old listings

**Symptom.** After two disks had swapped mount points between two probes, both were `healthy` and `live_replica_count` was 3. With the other two holders
killed, a query failed with 08006. In a unit test, a disk that was mounted twice lost the only copy of a file as its own duplicate.

**Fix.** Each probe compares the device, inode and modification time of `format-version` with those at the listing, and treats a difference as a replacement.
A duplicate is not deleted if its directory is the same as that of the kept copy.

## storage-213: COMMIT trusted a failed disk

**Symptom.** On one worker, a disk was unmounted 12 s before the `COMMIT` of an `IMPORT FILES ... MOVE`. It succeeded, and the sources were deleted.

**Fix.** A reported change of a worker's disks makes the open writes ask it again, as after a restart. That commit now fails with 40001, and the sources return.
Asking every worker whose change count is above 0 would add a round trip to all its later commits. A failure that the probes have not yet
established, which takes up to about 9 s, is equivalent to one just after the commit. That matters only for an only replica, so the commit looks up one such file per disk.

## Tests

`DiskSetTest.disksThatAreSwappedBetweenTwoProbesAreListedAgain` and `aDiskThatIsMountedTwiceKeepsItsOnlyCopy` failed before the fix. For the other two, scripts on real clusters
showed the defect before the fix and not after it. Their tests in `StorageDirectoriesTest` and `CommitGuardTest` need the new methods, and were not seen failing.
