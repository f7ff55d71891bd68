# rollup-702: a rollup by second answered `extract(second ...)` without the fraction

**Found by** a model tester of rollups.

**Symptom.** `extract(second FROM at) > 30` selected 422 rows instead of 438. A rollup by `to_char(at, 'TZ')` from the zone `UTC` also answered `UTC` in the zone `GMT`.

**Cause.** Every field counted as constant within its unit, but that of seconds includes the microseconds. Zones were compared only by their offsets.

**Fix.** `TimeBucket` derives no field of seconds. An expression that turns a `timestamptz` into text matches only in the same zone.

**Test.** `RollupEquivalenceTest.everyTimeFieldEqualsThatOfTheRows` and `zonesWithEqualOffsetsKeepTheirNames`. Both failed before the fix.

**Cost.** Those queries scan the table.
