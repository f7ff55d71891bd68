# lake-1561: `month=01` was refused if the files store `month` as a number

**Found by** a model tester of the fix of [lake-1110](lake-1110-two-spellings-of-a-stored-key.md).

**Symptom.** `CREATE EXTERNAL TABLE` failed with 42804, and `nyala load --create` said that the directory and its rows disagree.

**Cause.** A padded name is inferred as text, which took precedence over the stored number.

**Fix.** The number wins if every file stores the column. Otherwise `007` may be a code, and stays text.

**Cost.** None.

**Test.** `ForeignValuesTest.keyThatEveryFileStoresAsANumberHasThatType`, which failed before.
