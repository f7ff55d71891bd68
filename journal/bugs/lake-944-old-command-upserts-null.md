# lake-944: the command of 0.5 set an excluded column to NULL

**Found by** a model tester of the fix of [lake-717](lake-717-exclusion-of-similar-names.md), before any release had it.

**Symptom.** `nyala load --upsert --exclude-column note` of release 0.5 stored NULL in `note` on an upgraded cluster. The new command kept the column, but warned that it is NULL.

**Cause.** The server now leaves the column out, and the old command still assigns it. The warning came from the `COPY` into the staging table.

**Fix.** The command adds the option `OMIT_COLUMNS` if it excludes a column of the table, and the server refuses such an upload without it. A server of 0.5 refuses the option, and so cannot load the column by mistake. Only the command reports missing columns.

**Test.** `LoadValueRulesTest.upsertOfParquetKeepsAnExcludedColumn`.
