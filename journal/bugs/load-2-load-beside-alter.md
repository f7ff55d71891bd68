# load-2: a load beside an ALTER dropped or swapped columns

**Found by** a model tester of the clients.

**Symptom.** `nyala load` succeeded with a column of NULL values after a rename, or with shifted CSV columns.

**Cause.** `DESCRIBE` and each `COPY` had a snapshot of their own, and the Parquet `COPY` excluded every unknown column.

**Fix.** The load runs in one REPEATABLE READ transaction, so names are bound once and files refer to column ids. It sends only
the exclusions of the user, and prints the warnings of the server.

**Test.** `LoadInputTest.aConcurrentAlterDoesNotChangeTheMeaningOfColumnNames` failed before the fix.
The original script passes.

**Cost.** None.
