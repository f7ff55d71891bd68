# operations-54: `node remove` retired the last replicas of a temporary table if their holders did not answer

**Found by** a model tester of the fix of [operations-39](operations-39-gaps-of-temporary-files.md).

**Symptom.** Three holders were stopped, or paused while they drained. All three removals succeeded, and the table failed with 57P03.

**Cause.** Only the removal of a running, draining worker asked the coordinators for their temporary files.

**Fix.** The removal of any other worker asks each running coordinator that has an open write. The coordinator has another holder verify the files, and counts those for which none does.
The removal is then refused with 55000, as for a permanent table.

**Limit.** A coordinator that does not answer is not awaited, since the removal may be what restores writes. Its temporary table is lost if all holders of a file are stopped too, and removed:
[operations-65](operations-65-silent-coordinator-and-stopped-holders.md).

**Test.** `CommitGuardTest.aStoppedWorkerIsRemovedOnlyIfAnotherHolderVerifiesItsTemporaryFiles` failed without the fix.

**Original script.** `removal_retires_last_temporary_replica.py` passes with both variants.

**Cost.** One optional field. If all holders of a temporary file are lost, its table must be dropped or its session ended before they can be removed.
