# lake-711: an aborted `MOVE` could replace a new source file where hard links fail

**Found by** a model reviewer who read the journal.

**Symptom.** Where no link can be made, as for another user's file, a source was returned by a check and a rename. A file that appeared in between was lost.

**Cause.** The JDK has no rename that refuses an existing target.

**Fix.** That case uses Linux's `renameat2` with `RENAME_NOREPLACE`.

**Limit.** The check and rename remain where neither a hard link nor that flag is available, as on some FUSE file systems. A copy with `O_EXCL` was rejected, since it changes the owner and can leave a partial file.

**Test.** `StagingDirectoryTest.neverReplacesATargetWhereHardLinksFail`.
