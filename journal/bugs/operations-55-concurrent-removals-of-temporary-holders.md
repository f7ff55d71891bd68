# operations-55: concurrent removals of running holders lost a temporary table

**Found by** a model tester of the fix of [operations-54](operations-54-removal-of-stopped-temporary-holders.md).

**Symptom.** Three sessions called `system.set_worker_lifecycle(name, 'removed')` at once, without a drain, for the three running holders of a temporary file.
All three succeeded, and each read of the table then failed with 57P03 (3 of 3 runs).

**Cause.** The coordinator reported only a count. The holder that had verified the file was not in the condition of the commit, so each holder verified for the others.

**Fix.** The response names those holders, and the commit fails with 40001 if one of them has been removed.

**Two related gaps,** found by reading the code:

| Symptom | Fix |
|---|---|
| A table that was dropped during its verification refused the removal of a stopped holder with 55000 | The coordinator checks again, after a failed verification, that the table exists |
| Without a drain, a running holder handed over nothing for a coordinator that did not answer | It copies the files of that coordinator's open writes, as a draining worker does. Suspect coordinators are asked too |

**Tests.** In `CommitGuardTest`, `aRemovalFailsIfTheVerifyingHolderOfATemporaryFileIsRemovedFirst`, `aTemporaryTableThatIsDroppedDuringItsVerificationDoesNotFailARemoval` and
`aRunningWorkerThatDoesNotDrainHandsOverTheOpenWritesOfADeadCoordinator` failed without the fix. `TemporaryTableFaultTest.concurrentRemovalsKeepOneHolderOfATemporaryFile` runs the race on real processes.

**Original script.** `concurrent_removals_lose_temporary_table.py` passes (one run).

**Cost.** One optional field. A removal without a drain waits for a suspect coordinator until its silence timeout.
