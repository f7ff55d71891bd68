# lake-1823: `month=02` was refused beside a file whose `month` has the null type

**Found by** a model developer, as a lead of [lake-1561](lake-1561-padded-key-of-stored-number.md).

**Symptom.** If the files store the key, and the one in `month=__HIVE_DEFAULT_PARTITION__` has Parquet's null type, all three ways to infer a table failed.

**Cause.** That file did not count as storing the column, so the padded name made it text.

**Fix.** It counts. A file of the null type in `month=01` is still refused, since its rows contradict the directory.

**Cost.** None.

**Test.** `ForeignValuesTest.keyOfTheNullTypeDoesNotMakeAPaddedNumberText`, which failed before.
