# lake-485: some ORC timestamps from pyarrow do not load (open)

**Symptom.** `nyala load` fails with "Nanos field of timestamp is out of range: -500000000" for a timestamp before 1970 with a fraction. Nothing is loaded.

**Cause.** pyarrow stores that fraction as a negative number. Trino's `TimestampColumnReader.decodeNanos` throws before our conversion sees the value, so a fix needs a change in that library or a column reader of our own.

**Test.** `LoadJsonAndOrcTest.loadsOrcTimestampBefore1970WithAFraction`, a known failure.
