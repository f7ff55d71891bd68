# operations-1744: a restore into a copy of a seeded directory deleted the original's pin

**Found by** a model tester of the operator's tools. The fix of [operations-1423](operations-1423-interrupted-restore-leaves-pin.md) had caused it. No release has it.

**Symptom.** A seeded data directory was copied, and the copy was seeded again after its `catalog` had been deleted. `--keep` then deleted the files of the original's backup, and its restored table failed with XX001.

**Cause.** The command took the copied `restore-pin` for that of its own interrupted run. A path in a file is no proof of ownership.

**Fix.** `restore-pin-origin` has the file key, the creation time and the directory of `restore-pin`. That was added after model testers had shown the loss with `cp -al`, and with [symbolic links](operations-1970-symlink-copy-deletes-pin.md). A pin is abandoned only if they match. A replica whose restore is complete deletes its pin as before.
`DirectoryOrigin` was not used: it misses a copy within 2 s, and its mark also decides whether a catalog starts.

**Test.** `RestorePinTest.onlyTheOriginalDirectoryAbandonsItsPin` failed before.

**Cost.** The pin of an interrupted restore stays if 0.5 wrote it, or if the device number or the path has changed since. `--keep` names it. A block image still passes for its original.
