# lake-717: an exclusion acted on other columns than the named one

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** `--exclude-column Status` also dropped `status`. An excluded `_id` was stored as `id` where a record had no `id`. `--upsert --exclude-column secret` overwrote `secret`.

**Cause.** Exclusions were compared by normalized names, and only after matching, for the names that were left over.

**Fix.** `ColumnCoverage.findExcludedNames` resolves them against the input first, for fields, directories, inference, imports and external tables. An exact spelling wins. Another spelling counts only if the table has no column that is spelled so, because a JSON record or a file may lack `Status` and have `status`. If the whole input of `nyala load` lacks the exact spelling in that case, the load fails. `COPY` and `IMPORT FILES` see one file at a time, and load the column, as before. An excluded struct field that the table has is refused.

**Test.** `LoadValueRulesTest.exclusionDenotesOnlyTheNamedColumn` and `upsertKeepsAnExcludedColumn`.

**Cost.** A load that excludes a column of the table now leaves it NULL, with the usual warning.
