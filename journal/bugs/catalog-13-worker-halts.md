# catalog-13: a worker halted within the fault budget

**Found by** a model that read the recovery rule; a model tester of the catalog reproduced it.

**Symptom.** Only the catalog and one worker had a commit, which was never acknowledged. The catalog recovered from an old disk without it. When the worker
returned, it halted as a fork until an operator acted.

**Cause.** A worker could not tell a harmless lost commit from one that a client knows of.

**Fix.** Now it can. No query reads a commit that a recovery can lose ([catalog-4](catalog-4-query-sees-lost-commit.md)), and a recovery finds every override
([catalog-3](catalog-3-override-hides-write.md)). So a worker archives its state, raises an alert and takes the catalog's history if all of these hold:

- The recovery that ended its epoch needed neither an operator nor a backup, and a majority of the witnesses has the new epoch.
- The lost versions have no confirmed change of the witnesses.
- The worker does not know its last commit to be stable.

The first version still halted if the recovery had relied on empty disks. Beyond the fault budget the lost commit may then have been acknowledged, and the archive had no data files.
The same held for a recovery by a leader of an earlier release, whose queries read every commit. Now the worker leaves its history only once the catalog holds all files for it, as for a halted worker,
and the hold lasts as long as the archive. So nothing is lost that halting would have kept. `EmptyDiskRecoveries` tells such a recovery from an operator's.

The bug's second case, a lost epoch with commits of its own, needs more faults than before, because a leader takes no commit before a majority of the witnesses has its epoch. It is
[catalog-39](catalog-39-lost-epoch.md). In 1,500 random schedules without an operator, 15 clusters needed one, and each of those had had foreign disks on a majority of its catalog replicas.

**Test.** The scenario `OBSERVED_COMMIT_LACKS_WITNESSES` requires the worker to write again without an operator, and to show the alert. `COMMIT_OF_ONE_WORKER_IS_LOST_WITH_EMPTY_DISKS`, an expected failure before, also checks the archive's files. The simulation's check that a worker
discards none of its rows now exempts archived rows that were neither acknowledged nor read.

**Original script.** `known_c3_worker_halts_within_fault_budget.py` exits with 0.

**Cost.** Beyond the fault budget, a restarted worker may now leave an acknowledged commit behind instead of halting. The files that exist at its return use disk space until an operator deletes the archive. One optional field in the report, and one in the metadata.
