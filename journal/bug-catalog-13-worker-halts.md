# catalog-13: a worker halted within the fault budget

**Found by** a model that read the recovery rule; a model tester of the catalog reproduced it.

**Symptom.** Only the catalog and one worker had a commit, which was never acknowledged. The catalog recovered from an old disk without it. When the worker
returned, it halted as a fork until an operator acted.

**Cause.** A worker could not tell a harmless lost commit from one that a client knows of.

**Fix.** Now it can. No query reads a commit that a recovery can lose ([catalog-4](bug-catalog-4-query-sees-lost-commit.md)), and a recovery finds every override
([catalog-3](bug-catalog-3-override-hides-write.md)). So a worker archives its state, raises an alert and takes the catalog's history if all of these hold:

- The recovery that ended its epoch needed neither an operator nor empty disks, and a majority of the witnesses has the new epoch.
- The lost versions have no confirmed change of the witnesses.
- The worker does not know its last commit to be stable.

**What is left.** The worker still halts if that recovery relied on empty disks, since an acknowledged commit may then be lost. The bug's second case, a lost epoch
with commits of its own, now needs more faults, because a leader takes no commit before a majority of the witnesses has its epoch. It was not shown to be impossible. `KnownRecoveryBugsTest` has the case with empty disks.

**Test.** The scenario `OBSERVED_COMMIT_LACKS_WITNESSES` requires the worker to write again without an operator, and to show the alert. The simulation's check that a worker
discards none of its rows now exempts archived rows that were neither acknowledged nor read.

**Original script.** `known_c3_worker_halts_within_fault_budget.py` exits with 0.

**Cost.** Beyond the fault budget, a restarted worker may now leave an acknowledged commit behind instead of halting. The archive keeps its metadata, but not its data files.
