# commit-62: FOR SYSTEM_TIME returned the backup's state for a time after commits that a restore had lost

**Found by** a model tester of runbooks, and reproduced by a model developer with real processes.

**Symptom.** A table had two rows at its backup, and three later. After a restore of the same cluster, `FOR SYSTEM_TIME AS OF` a time after the third `INSERT` returned two rows.
Times before the backup's last commit already failed with 72000, and so did all earlier times in a new cluster.

**Cause.** The lookup takes the version before the first later commit. It did not know that commits may be missing in between. `nyala recover --without` leaves the same gap.

**Fix.** The lineage marks the epochs that may follow a loss. The lookup fails with 72000 if one began between its result and the last commit before that time. A recovery that relied only on
empty disks does not count, since it loses no acknowledged commit. Clearing the commit times in the restore would have changed the replay.

**Test.** `CommitTimesTest.timeAtWhichARestoreMayHaveLostCommitsIsRefused` failed before the fix. The script passes, and shows that a recovery from an empty disk refuses nothing.

**Cost.** After a restore or a forced recovery, also `AS OF now()` fails until the next commit, even if nothing was lost. So do the times around a recovery from empty disks under 6b86ebf8, which left no record of its kind.
