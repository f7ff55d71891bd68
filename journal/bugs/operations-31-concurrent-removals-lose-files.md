# operations-31: concurrent removals retired all replicas of a file

**Found by** a model tester of upgrades and the operator's tools.

**Symptom.** Three `node remove` commands for the three holders of a replica set all succeeded. An acknowledged `INSERT`, or a dropped table
within its grace period, was lost. No fault was needed.

**Cause.** The check and the commit of a removal were not atomic, and the check can take hours at `repair-rate`. The three draining workers
verified the files for each other, and a file that was committed meanwhile was not verified at all.

**Fix.**

- The commit carries `VerifyReplicas`, which the catalog decides in log order. It fails if a worker that has verified the files is removed by then, or
  if a set of the leaving worker has changed and would keep fewer than two members. `node remove` then starts over.
- Draining workers do not count for each other, so each waits until repair has moved its sets.
- Repair had the same gap: the new member of a set could be removed between its confirmation and the commit. It sends the same condition.

[operations-46](operations-46-removal-below-level-4.md) covers the feature levels below 4.

**Tests.** `CommitGuardTest.drainingWorkersDoNotCountForEachOther`, `aRemovalFailsIfTheVerifyingMemberIsRemovedBeforeItsCommit` and
`aRemovalFailsIfAFileThatItHasNotVerifiedKeepsFewerThanTwoHolders`. All three failed without the fix.

**Original script.** `concurrent_node_removals_lose_files.py` passes with `--variant commit --no-drain-first` and with `--variant undrop`, one run each.

**Cost.** A new kind of change at feature level 4. `CALL system.set_worker_lifecycle(name, 'removed')` can fail with 40001.
