# lake-822: `nyala load` reads a table name with non-ASCII capitals as another name

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** SQL and `nyala export` keep the `Ü` of the unquoted name `Übergaben`, but `nyala load --table Übergaben` means `übergaben`. With `--create` it puts the rows
into a second table and exits with 0.

**Cause.** `LoadCommand.quoteTableName` calls `toLowerCase`, whereas the lexer folds only ASCII letters.

**Fix.** The command folds only ASCII letters, as SQL does.

**Test.** `LoadValueRulesTest#loadFoldsTableNameAsSqlDoes`.
