# lake-705: the default of an Iceberg `uuid` column was corrupt

**Found by** a model tester of the connectors.

**Symptom.** Files that predate the column showed 16 raw bytes as its text.

**Cause.** `IcebergTypes` boxed a UUID as bytes, but the boxed value is its text.

**Fix.** It returns the text, also for an identity partition. The default is part of an entry, so the next refresh replaces the entry. A default with nanoseconds, which was truncated, now needs `allow_rounding`.

**Test.** `IcebergEntriesTest.uuidDefaultIsAValueOfItsType`.
