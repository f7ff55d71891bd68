# lake-1464: a zero byte of an external file was stored, and its dump did not restore

**Found by** a model developer who compared 51 edge values in five positions on three paths.

**Symptom.** `CREATE TABLE AS` stored text with a zero byte, which every load refuses. psql drops the rest of such a line of a dump, including its end, so the restore failed with "extra data after last expected column".

**Cause.** A scan trusts the columns that an external file marks as text, and a write trusts its input.

**Fix.** A write whose plan reads an external table validates the text that it stores. Validating the scan was rejected: one such value would fail every query of its column, with no way to clean it.

**Cost.** One pass over the text of such writes, not measured. One field of the start of an attempt, which a worker of 0.5 ignores. [lake-1600](lake-1600-row-change-stores-zero-byte.md) covers changes of rows.

**Test.** `ForeignValuesTest.textWithAZeroByteIsReadButNotStored`, which failed before.
