# load-18: other hard links to a moved file, and equal checksums

**Found by** a model that read the code.

**Symptom.** A write through another hard link changed a file imported with `MOVE`. `IMPORT NEW FILES` skips a rewritten file
whose size and CRC32C are unchanged.

**Cause.** `MOVE` linked every source. The record of a source has 64 bits for its content: the size and the CRC32C.

**Fix.** Partly fixed. `MOVE` copies a source that has another hard link; see load-1.

The second half stays open. By accident it takes one in 2^32 rewrites of equal size. Replacing the fingerprint by a hash would let
a run below the new feature level and one above it both import a file. A second entry per file avoids that, but doubles the record
and the size of the commit. Neither was built.

**Test.** `ImportFilesTest.moveCopiesASourceThatHasAnotherHardLink` failed before the fix.
`importNewFilesDetectsARewriteWithTheSameChecksum` is expected to fail. There is no original script.

**Cost.** Such a source is copied.
