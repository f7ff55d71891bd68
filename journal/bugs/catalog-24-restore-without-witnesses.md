# catalog-24: a restore after the replacement of all workers never served

**Found by** a model tester of the fixes of backups. The fixes of [catalog-4](catalog-4-query-sees-lost-commit.md) and [catalog-3](catalog-3-override-hides-write.md) caused it.

**Symptom.** The witnesses of a backup had been retired since. After the restore and `nyala recover --without`, every statement failed, and `--powered-off` was refused.

**Cause.** No witness was left to confirm the last commit as stable, and no witness or standby of the backup was left to hold an override. `SameClusterRestoreTest` has these steps, and was not run with those two fixes.

**Fix.** If an operator gives up a witness, the recovered state counts as stable, in a restore or not. A restore also replaces the witnesses by running workers in the entry that starts
its epoch, so it needs no `--powered-off`. Both are within what `--without` already gives up.

**Test.** `SameClusterRestoreTest`, and the scenario `OPERATOR_ABANDONS_A_MAJORITY_OF_THE_WITNESSES`, which failed before the fix.

**Original script.** `restore_after_replacement_stays_unavailable.py` exits with 0.

**Cost.** None.
