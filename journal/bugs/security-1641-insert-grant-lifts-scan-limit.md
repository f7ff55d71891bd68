# security-1641: an `INSERT` grant let a role under a policy pass its scan limit

**Found by** a model tester of the fix of [security-1440](security-1440-estimates-reveal-hidden-values.md), which had caused it. No release has it.

**Symptom.** The role read a whole table of 18 MB under a limit of 2 MB, with a range of the sort key that covered all its ten values.

**Cause.** That fix hid the distinct counts from such a role, and the limit's estimate takes a column without one for unique.

**Fix.** For the share that a condition on a partition key, a sort key or an index selects, the estimate takes the count rounded to the nearest power of four. Plans still get none.

**Cost.** That share can be wrong by a factor of two per key. A writer under a scan limit can observe when the rounded count changes, and so test one guess of such a key each time that the count quadruples.
Assuming that no condition excludes anything would close that, and refuse every lookup of such a role.

**Left.** The estimate assumes that a condition on the sort key skips the other values. Where each partition has every value, the tester still scanned all 18 MB with `kind = 1`, with or without the grant. That is older than security-1440. `HiddenStatisticsTest.scanLimitAppliesIfTheSortKeySkipsNothing` shows it as a known bug.

**Test.** `HiddenStatisticsTest.scanLimitAppliesToAWriterWithoutStatistics`, which never ran without the fix.

## An attempt at the remainder

3be7661b estimated at least one page of each selected file, for as many files as it expected matching rows. It used the bounds only where the role could read every value in them, so it did not cover views, column grants, joins or limits.
Where the partition key is hidden, no exact fix exists: two tables can have the same visible rows, with each kind in one partition or in all, and refusing only the second lookup would show the key.

The attempt refused valid lookups ([security-1900](security-1900-lookup-in-one-partition-refused.md)), and was reverted.
