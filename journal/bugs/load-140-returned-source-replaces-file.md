# load-140: returning a source can replace a new file

**Found by** a model reviewer who read the JDK's `UnixFileSystem.move`.

**Symptom.** A file that was created at a source's path while an aborted `MOVE` returned that source was lost.

**Cause.** `Files.move` without options checks the target, ignores an error of that check, and then renames.

**Fix.** Link, then unlink. After a crash between the two, the next attempt finds equal content and deletes the staged name. Where no link can be made,
as for another user's file, a check that reports errors precedes the rename, and the race remains.

The other calls without options cannot lose data. `nyala export` and `RatisLog` rename a directory, which replaces only an empty one, and the
benchmark's `SuiteData` would replace a generated file by the same rows.

**Test.** `StagingDirectoryTest.neverReplacesAFileThatAppearsDuringTheMove`, which failed within 30 ms with `Files.move`.
