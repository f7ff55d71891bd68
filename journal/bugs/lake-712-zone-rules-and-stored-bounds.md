# lake-712: new zone rules could move Hive's timestamps outside their stored bounds

**Found by** a model reviewer who read the journal.

**Symptom.** Not seen. After an update of the JDK, an imported time could be pruned, and `max()` could differ from the rows.

**Cause.** A scan converts Hive's `INT96` values by the current rules, but the import stored exact bounds under the rules of its day.

**Fix.** `ZonedBounds` reads the bounds of such a file as inexact, and 26 hours wider on each side. The times themselves follow the new rules, as they do in Hive. A first fix widened them at the import,
which left out the files that release 0.5 had imported. An import now stores the same bounds as that release.

Indexes were corrected later, by [lake-1460](lake-1460-index-keeps-old-zone-rules.md).

**Test.** `ForeignTreeTest.boundsOfHiveTimestampsAllowForOtherZoneRules`. It checks the bounds, and does not change the rules.

**Cost.** A condition on such a column reads the files of one more day on each side.
