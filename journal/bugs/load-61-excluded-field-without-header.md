# load-61: an excluded field of a file without a header was stored in the next column

**Found by** a model tester of the operator's tools. `6b86ebf8` has it too.

**Symptom.** `--create --no-header --exclude-column column2` stored the second field in `column3` if the last field was always empty, and otherwise failed.

**Cause.** The inference numbered the fields, but the upload gave them the names of the table's columns, in order.

**Fix.** `CsvLayout.insertExcludedFields` keeps field N for each excluded `columnN` that the table lacks.

**Test.** `LoadExactnessTest.excludesAFieldOfAFileWithoutAHeader`, which failed first.

**The first fix was incomplete.** `--no-header --exclude-column secret` into an existing table named no field, was ignored, and stored the second field in the
next column. Only the original script showed that. Such a name is now refused, unless it is a directory of the file.

**Cost.** A load that passed a name without effect must drop it.
