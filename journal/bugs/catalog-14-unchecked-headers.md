# catalog-14: a flipped bit in `checkpoint` or `membership` was not detected

**Found by** model testers of the catalog and of the operator's tools.

**Symptom.** With the blob count of `metadata/checkpoint` flipped to 0, the worker exited at every start. With a flipped name in
`membership`, a worker that never existed spread to the whole cluster, and imports failed.

**Cause.** No checksum covered the blob count of a pack, and the membership file had none at all.

**Fix.** The lengths in a pack's index must add up to the size of the file, which checks the count without a new format. Version 2
of the membership file ends with a CRC32C; a file that does not match it is ignored. Version 1 is still read.

**Tests.** `WorkerStorageFaultTest.workerCopiesTheMetadataAfterAFlippedBlobCountInItsCheckpoint`, and `FileViewStoreTest`, which
flips every bit. Both failed before the fix.

**Original scripts.** `worker_does_not_recover_from_flipped_bit.py` and `damaged_membership_file_adds_worker.py` exit with 0.

**Cost.** A new format version of `membership`: delete that file to run an earlier release on the directory. A flipped format version
in a pack is [catalog-44](catalog-44-flipped-format-version.md).
