# operations-5: a restore of the same cluster hid the later commits of a non-witness

**Found by** a model tester of the operator's tools.

**Symptom.** Of six workers only the non-witness kept its metadata. It started last, and halted as a fork of the restored backup.

**Cause.** The recovery rule counts only witnesses, and is satisfied once all of them have answered, also from empty disks.

**Fix.** `RestoreRecovery` applies while every answering catalog replica is freshly restored, and the witnesses do not prove the state complete. The leader
then waits for every worker that the state names, until it reports or `nyala recover --without` gives it up.

**Test.** `SameClusterRestoreTest.waitsForANonWitnessWhoseLaterMetadataTakesPrecedence`, which failed on 6b86ebf8.

**Original script.** `restore_ignores_later_metadata_of_non_witness.py` passes.

**Cost.** Such a restore needs an operator's command if any holder of files is down. A worker that joined after the backup is not awaited.
