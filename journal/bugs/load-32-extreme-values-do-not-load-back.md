# load-32: some values that were written out did not load back

**Found by** a model that sent edge values of every type, alone, nested and as partition keys, through each `COPY` format, `nyala export`
and `nyala load`.

| Symptom | Cause | Fix |
|---|---|---|
| `nyala load` stored the `"char"` values `""` and `" "` as NULL | The type did not count as text | It does |
| `nyala export` failed for a partition value of 30 Japanese characters | Its escaped directory name exceeds 255 bytes | Such a column is stored in the files |
| Binary input refused dates in 4714 BC and after the year 294000 | It had narrower limits of its own | It uses those of `Timestamps` |
| `nyala load` refused dates after the year 294246 | The check for a dropped time of day parsed them as timestamps | A plain date needs no such check |

The text of a struct or map also loses the white space around a `json` member. That is not part of the JSON value, and the notation
cannot tell it from its own; `docs/nested.md` says so.

**Test.** `LoadInputTest.keepsAnEmptyOrBlankChar`, `ExportTest.storesAKeyInTheFilesIfAValueIsTooLongForADirectoryName`,
`CopyTest.binaryOutputOfTheFirstAndLastDatesLoadsBack`, and the case `date` of `ExportTest.keepsPartitionValuesApartThatCompareAsEqual`.
All failed before the fix.

**Cost.** None.
