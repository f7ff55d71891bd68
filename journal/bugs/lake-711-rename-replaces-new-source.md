# lake-711: an aborted `MOVE` could replace a new source file where hard links fail

**Found by** a model reviewer who read the journal.

**Symptom.** Where no link can be made, as for another user's file, a source was returned by a check and a rename. A file that appeared in between was lost.

**Cause.** The JDK has no rename that refuses an existing target.

**Fix.** That case uses Linux's `renameat2` with `RENAME_NOREPLACE`.

Where that flag is missing too, as on some FUSE file systems, the source is copied to a file that is created exclusively, and deleted once the copy is durable.

**Cost.** Such a copy belongs to the worker's user. A crash can leave it partial; the source then stays in `kept-WRITE`, and the worker logs an error.

**Test.** `StagingDirectoryTest.neverReplacesATargetWhereHardLinksFail` and `neverReplacesAFileWhereLinksAndRenamesFail`. The second moves between two file systems, since no FUSE driver is at hand, and was not run without the fix.
