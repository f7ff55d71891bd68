# load-18: other hard links to a moved file, and equal checksums

**Found by** a model that read the code.

**Symptom.** A write through another hard link changed a file imported with `MOVE`. `IMPORT NEW FILES` skipped a rewritten file
whose size and CRC32C were unchanged.

**Cause.** `MOVE` linked every source. The record of a source had 64 bits for its content: the size and the CRC32C.

**Fix.** `MOVE` copies a source that has another hard link; see load-1.

A listing now also computes the SHA-256 of each source, in the same pass, and an import records 64 bits of it in a second entry
(`KnownSources`). Workers' copies of one path are compared by it too. Replacing the first entry was rejected: a run of the earlier
release and one of this release would not conflict, and both would import the file. The second entry needs no feature level, since
earlier releases never look its key up. A file that one of them imported or listed has no digest, and is compared as before.

**Test.** `ImportFilesTest.moveCopiesASourceThatHasAnotherHardLink` and `importNewFilesDetectsARewriteWithTheSameChecksum` failed before
their fix. There is no original script.

**Cost.** A source with another hard link is copied. Every listed source is hashed; the time was not measured. The record has 32 bytes
per file instead of 16, so one commit holds fewer recorded files. The workers' caches of source checksums have a new version, so the
first `IMPORT NEW FILES` after the upgrade reads its whole tree.
