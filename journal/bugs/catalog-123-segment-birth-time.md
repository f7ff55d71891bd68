# catalog-123: a log segment was identified by its birth time

**Found by** a model that read the sources of JDK 25.

**Cause.** A truncation can delete the open segment, and the next one gets the same name and possibly the same inode. `RaftDirectory` told them apart by `creationTime()`, to know when the directory needs an fsync.
Where the file system has no birth time, Java returns the modification time, so most flushes would have had a second fsync. Two files that are created within one tick of the kernel's clock would have had none.

**Fix.** The directory keeps the last synchronized segment open. Its inode then cannot be reused, and identifies it without any time.

**Test.** `RaftDirectoryTest.directoryIsSynchronizedOncePerSegmentAndNotPerWrite`. It also passed before the fix, on ext4 with birth times; no file system without them was tried. `newSegmentNeverGetsTheInodeOfTheSynchronizedOne` checks what replaces them, and fails on ext4 with the fix reverted.
