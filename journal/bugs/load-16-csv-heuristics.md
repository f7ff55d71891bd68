# load-16: heuristics of the loader change values

**Found by** a model that read the documents.

**Symptom.** A padded header made the loader remove all spaces around text. `""` was NULL in a fully quoted row. A pandas duration
became an integer.

**Cause.** The first two were guesses. Parquet marks a duration only in the Arrow schema of the footer, which was not read.

**Fix.**

- Spaces beyond those of the header are an error that names `--trim` and the new `--no-trim`, unless the header aligns its columns.
- `""` in a text column of a row that quotes even its numbers is an error that names `--quoted-null`. Such a writer has one notation
  for NULL and the empty string, so neither reading is safe. A quoted marker that `--null` names is still NULL there.
- `ArrowDurations` reads the Arrow schema, with the library `arrow-format`, and marks durations at any depth. They are inferred as
  `interval`. A scan still reads one as a number if the table says so, because earlier releases imported such files. A load refuses
  that without `--allow-rounding`, since two files can have different units.
- A search for the same mistake in files of pandas, pyarrow, Polars and fastparquet found the pandas period: January 2025 was stored
  as 660. No SQL type holds one, so it is refused without `--allow-rounding` (`LoadInputTest.refusesAPandasPeriod`). fastparquet marks
  durations as `TIME`, so they load as `time`, or are refused outside 0 to 24 hours.

**Test.** In `LoadInputTest`: `refusesSpacesThatThePaddingOfTheHeaderDoesNotExplain`, `doesNotGuessThatAQuotedEmptyFieldIsNull` and three
tests of durations. All failed before their fix. One case of `LoadCommandTest.readsCsvAsPeopleSaveIt` asserted the guess, and now
leaves its missing text unquoted. There is no original script.

**Cost.** A file with a narrow header and aligned text needs `--trim`, and a fully quoted one with a missing text needs
`--quoted-null`. Durations no longer load into an existing `bigint` column without `--allow-rounding`, and cannot be imported into
one. Durations with nanoseconds need that option too, as timestamps do. `IMPORT FILES` refuses durations below feature level 4.

**A regression of the first fix.** A model tester of upgrades imported durations in a mixed cluster, whose old workers then failed on the
table with 42804. Hence the feature level, which `FileInspectorTest` checks.

**Another.** A model tester of values found that `integer`, `numeric(p,s)` and `double precision` columns refused durations even with
`--allow-rounding`, since the column was read as `interval` first. For any number type it is now read as `bigint`.
`refusesADurationThatWouldLoseItsUnitOrItsNanoseconds` failed for `integer` before that.

**Not a defect.** A model tester saw Spark's `"c:\\tmp, x"` load with two backslashes. A writer of RFC 4180 gives the same bytes for a value that has two, so no reader can tell.
Each of four files with Spark's `\"` was refused. `docs/loading.md` names both remedies.
