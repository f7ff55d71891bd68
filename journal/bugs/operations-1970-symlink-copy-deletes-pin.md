# operations-1970: a restore into a copy of symbolic links deleted the original's pin

**Found by** a model tester of the fix of [operations-1744](operations-1744-copied-directory-deletes-pin.md), as its remainder. No release has it.

**Symptom.** As in that bug, with `cp -as`.

**Cause.** The identity of `restore-pin` followed the link, and so was that of the original.

**Fix.** The identity has the real path of the directory, not that of the file.

**Test.** The third copy of `RestorePinTest.onlyTheOriginalDirectoryAbandonsItsPin` failed before.

**Cost.** None.
