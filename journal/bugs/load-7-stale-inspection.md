# load-7: an import reused the inspection of another file

**Found by** a model tester of the clients.

**Symptom.** Files of equal size and modification time were copied in turn to one path with `cp -p`. All got the partition value
and bounds of the first.

**Cause.** Inspections were cached by inode, size and modification time. The last verification of a `MOVE` trusted a cache with
the same key.

**Fix.** Each file is inspected anew. Only `KEEP_HARD_LINKS` uses the cache, whose key now has the checksum. A `MOVE` reads each
source again after it has left its path.

**Test.** `ImportFilesTest.inspectsASourceAgainThatKeepsItsInodeSizeAndModificationTime` failed before the fix. The original
script passes. Files that were already imported with wrong values are not repaired.

**Cost.** A `MOVE` reads its sources once more. Not measured.
