# security-1641: an `INSERT` grant let a role under a policy pass its scan limit

**Found by** a model tester of the fix of [security-1440](security-1440-estimates-reveal-hidden-values.md), which had caused it. No release has it.

**Symptom.** The role read a whole table of 18 MB under a limit of 2 MB, with a range of the sort key that covered all its ten values.

**Cause.** That fix hid the distinct counts from such a role, and the limit's estimate takes a column without one for unique.

**Fix.** For the share that a condition on a partition key, a sort key or an index selects, the estimate takes the count rounded to the nearest power of four. Plans still get none.

**Cost.** That share can be wrong by a factor of two per key. A writer under a scan limit can observe when the rounded count changes, and so test one guess of such a key each time that the count quadruples.
Assuming that no condition excludes anything would close that, and refuse every lookup of such a role.

**Test.** `HiddenStatisticsTest.scanLimitAppliesToAWriterWithoutStatistics`, which never ran without the fix.

## Overlapping ranges of the sort key (partly fixed)

**Symptom.** Where each partition had every value, the tester still scanned all 18 MB with `kind = 1`, with or without the grant. That is older than security-1440.

**Cause.** The estimate assumed that the files have disjoint ranges of the sort key.

**Fix.** The estimate is at least one page of each selected file, for as many files as it expects matching rows. That depends on the bounds of the files, so it applies only if the role can read every value in them: it has `SELECT` on the table, and only policies on partition keys hide rows.

**Left.**

| Case | Why |
|---|---|
| A view or a column grant | If it hides the partition key, no exact fix exists. Two tables can have the same visible rows, with each kind in one partition or in all. Refusing only the second lookup would show the hidden key. A view that shows all keys is not told apart from those |
| A statement with a join or a limit | Either may skip most selected files, so counting them would refuse valid lookups |
| A nearly unique sort key | Its own column is read in all overlapping files, but few files have a match |

**Cost.** Such a lookup is now refused even if a further condition on an unsorted column would spare most reads of the other columns. A lookup by the partition key has always been estimated that way.

**Tests.** In `HiddenStatisticsTest`, `scanLimitAppliesIfTheSortKeySkipsNothing` failed before the fix. `scanLimitAdmitsALookupWithMatchesInOneFile` and `scanLimitDoesNotDependOnAHiddenPartitionKey` pass with and without it. `scanLimitAppliesToAViewIfTheSortKeySkipsNothing` is expected to fail, and does.
