# lake-1460: an index on Hive timestamps missed rows after an update of the zone rules

**Found by** a model developer who followed the limit that [lake-712](lake-712-zone-rules-and-stored-bounds.md) recorded.

**Symptom.** A worker was restarted under a copy of the JDK with other rules for Oslo. A row showed 02:08:59, and a lookup of that time found nothing.

**Cause.** A scan converts Hive's `INT96` values by the current rules, while the index kept the hashes of the former times.

**Fix.** The fingerprint of such a file in an index includes the version of the rules, so its postings are built again. A rollup's digest has always had that version, and the rollup of the same run was right.
`ZoneRules.hashCode` was tried first, to spare zones that have not changed. It combines the standard and the wall offsets by XOR, so a change of both cancels out.

**Cost.** Those postings are built again at the upgrade and after each update of the rules. While the JDKs of a cluster differ, such files may be scanned instead.

**Test.** `IndexLayoutTest`, which failed before. The run with two JDKs finds the row now.
