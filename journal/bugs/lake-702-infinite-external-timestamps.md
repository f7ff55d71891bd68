# lake-702: an external file's `infinity` read as 290309 BC

**Found by** a model tester of the connectors.

**Symptom.** East of UTC the value wrapped around, and `CREATE TABLE AS` stored what no dump could restore.

**Cause.** Scans validated only the text of external files, and only without `allow_rounding`.

**Fix.** A scan of an external file applies the import's `ValueValidator` to every type with a limited range, at any depth, unless the row group's bounds prove the range. Bounds outside the range are unknown. `ValueRanges` has the ranges for both.

**Test.** `ForeignValuesTest.valueOutsideTheRangeOfItsTypeIsRefused`.

**Cost.** Such columns without usable bounds, among them `INT96` timestamps, binary decimals and lists, are checked row by row, and their filters do not run on encoded pages. That was not measured.
