# lake-485: some ORC timestamps from pyarrow did not load

**Found by** a model tester of the loader.

**Symptom.** `nyala load` failed with "Nanos field of timestamp is out of range: -500000000" for a timestamp before 1970 with a fraction.

**Cause.** pyarrow stores that fraction as a negative number, which Trino's `TimestampColumnReader` refuses.

**Fix.** Nyala decodes the fractions itself; see [lake-701](lake-701-orc-timestamps.md).

**Test.** `LoadJsonAndOrcTest.loadsOrcTimestampBefore1970WithAFraction`, a known failure before.
