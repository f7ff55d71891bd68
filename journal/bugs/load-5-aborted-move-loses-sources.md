# load-5: an aborted MOVE lost its sources after one failed call

**Found by** a model tester of disk faults.

**Symptom.** After one EIO the worker deleted the staged sources. After a lack of descriptors they stayed hidden until a restart.

**Cause.** A failed `Files.exists` counted as "no source", the directory was then deleted as a tree, and the write was forgotten
after any error.

**Fix.** `StagingDirectory` throws every error, and refuses to delete a directory that still has a source. The worker repeats the
step every second, and imports of the path fail with 55006 until it has succeeded. A staged source whose path has been given the
same bytes again is deleted.

**Test.** `ImportFilesTest.returnsTheSourcesOfAnAbortedMoveOnceAnIoErrorHasEnded` failed before the fix. The original script
passes.
So does its variant without descriptors.

**Cost.** The file `paths` has version 2, with a checksum. Version 1 is still read.

**Every call.** `FileCallFaultTest` fails each successive libc file call of an import, a MOVE, its rollback, an upload, `nyala
load` and `nyala export`. It found a further case in the first version of this fix: `Files.createDirectories` throws
`FileAlreadyExistsException` after a failed `stat`, which was taken for a path in use, so the source stayed hidden. The path is
now looked up first.
