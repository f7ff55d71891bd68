# lake-1103: statistics decided conditions on a duration that is read as a number

**Found by** a model developer who followed a lead of an earlier model tester.

**Symptom.** An external `bigint` column over Arrow durations failed with 22000 when it was read, but `max(v)` and `count(*) WHERE v > 100` answered in the unit of each file.

**Cause.** The bounds were converted without the check for exact values.

**Fix.** Bounds and Bloom filters of durations in a column of numbers, of pandas periods and of Spark's counts of months are unknown. The first refresh by this release replaces the stored ones.

**Cost.** Those columns do not prune under `allow_rounding` either.

**Test.** `ForeignValuesTest.statisticsOfADurationDecideNoConditionOnANumber`, which failed before.
