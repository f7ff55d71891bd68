# load-16: heuristics of the loader change values

**Found by** a model that read the documents.

**Symptom.** A padded header made the loader remove all spaces around text. `""` is NULL in a fully quoted row. A pandas duration
becomes an integer.

**Cause.** The first two are guesses. Parquet marks a duration only in the Arrow schema of the footer, which is not read.

**Fix.** Partly fixed. Spaces beyond those of the header are an error that names `--trim` and the new `--no-trim`, unless the
header aligns its columns.

The other two stay open. A writer that quotes every field has no other notation for NULL, so an error would refuse every such file
with a missing text. Durations need a reader of the Arrow schema, and files that were imported as integers must stay readable.

**Test.** `LoadInputTest.refusesSpacesThatThePaddingOfTheHeaderDoesNotExplain`. Two cases of that class are expected to fail.
There is no original script.
The first test failed before the fix.

**Cost.** A file with a narrow header and aligned text needs `--trim`.
