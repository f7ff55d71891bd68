# lake-703: a refresh merged `depot=007` and `depot=7`

**Found by** a model tester of the connectors.

**Symptom.** A condition on the key returned the rows of both directories.

**Cause.** New directories were parsed as the type that the first ones had given.

**Fix.** Without a column list, a refresh fails if two spellings give one value.

**Rejected.** Failing whenever a new inference gives text would end the refreshes of a table over `month=11` and `month=12` at `month=01`, which merges nothing.

**Test.** `ForeignValuesTest.refreshMergesNoDirectories`.
