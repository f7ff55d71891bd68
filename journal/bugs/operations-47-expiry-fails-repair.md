# operations-47: repair and `node remove` of a dead worker failed while files expired

**Found by** a model tester that recorded clients under faults. It was a regression from [operations-4](operations-4-undo-files-abandoned.md), and in no release.

**Symptom.** With steady retention, 23 of 27 files of an unrelated table still had two replicas 130 s after a worker's death, and every `node remove` of it was refused.

**Cause.** A move and a removal list the files once, and copy or verify them at `repair-rate`. The running members delete a file that expires meanwhile. The dead member is a source
too, so the error was that of a file which only it may have.

**Fix.** `RetainedFiles` repeats a batch that lacks a source without the files that the current metadata no longer has. The batch fails only if none has expired.

**Tests.** `ReplicaSetMoverTest.aFileThatExpiresDuringAMoveDoesNotFailIt` and `CommitGuardTest.aFileThatExpiresDuringTheVerificationDoesNotFailARemoval`. Both failed without the fix.

**Original script.** `repair_fails_while_files_expire.py` passes, also with `VARIANT=remove`.

**Cost.** Such a batch, of up to 256 files, is verified again, after a pass over the manifests.

**A gap,** found by a model tester of this fix: a file that was deleted just after its checksum had been read gave an I/O error of the target. A batch is now repeated after any error
if one of its files has expired. `ReplicaSetMoverTest.aFileThatExpiresAfterItsChecksumWasReadDoesNotFailItsBatch` failed without that.
The tester's `removal_fails_while_verified_file_expires.py` passes; its variant `drain` was not run.
