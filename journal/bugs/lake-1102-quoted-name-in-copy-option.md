# lake-1102: an option of `COPY` acted on other columns than the quoted one

**Found by** a model developer who followed a lead of an earlier model tester.

**Symptom.** `FORCE_NULL ("*")` turned the empty strings of all columns into NULL. `("a,b")` acted on the columns `a` and `b`, also in `EXCLUDE_COLUMNS`.

**Cause.** The parser joined the names with commas, and `*` stood for all.

**Fix.** `NameLists` escapes both in an identifier. A string, as `nyala load` sends it, is still a list. In `EXCLUDE_COLUMNS`, `"*"` still stands for the columns that the table lacks.

**Test.** `CopyTest.optionActsOnlyOnTheColumnWithAQuotedName`, which failed before.
