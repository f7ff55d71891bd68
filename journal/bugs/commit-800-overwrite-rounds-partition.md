# commit-800: `INSERT OVERWRITE ... PARTITION` rounded its value, and erased another partition

**Found by** a model tester of histories.

**Symptom.** On a key of `numeric(4,1)`, an overwrite of `rate = 0.25` without rows emptied the partition 0.3.

**Cause.** The value got the assignment cast. `DROP PARTITION` checks that this cast is exact, and the overwrite did not.

**Fix.** It makes the same check, before it writes. A plain `INSERT ... PARTITION` removes nothing, and still assigns as an `INSERT` does.

**Test.** `LiveTableOptionTest.overwriteRefusesAPartitionValueThatWouldBeRounded`, which failed before the fix.

**Cost.** `PARTITION (day = now())` on a `date` key needs a cast now.
