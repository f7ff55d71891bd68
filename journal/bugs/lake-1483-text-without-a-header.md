# lake-1483: records of a CSV file that are no data (mostly fixed)

**Found by** model testers of the loader. [text-misreads.md](../text-misreads.md) has the earlier cases.

**Symptom.** Under default settings `nyala load` stored the second header of a concatenation, psql's `(3 rows)` and a line of dashes as rows. A row of totals doubled every sum.
With `--create`, a single file of only text lost its first record to the column names.

**Wrong guess.** This was called unfixable, since `anna,berlin` above `kim,oslo` is a valid file with and without a header. No rule can choose the reading, but the loader's own rule is that two
readings are an error. The question is only which files have enough evidence for one.

## Headers above only text

| Option | Result |
|---|---|
| Always require `--header` | Refuses `name,city`, the most ordinary file |
| Warn | The first record is still lost |
| **Require it unless `HeaderEvidence` confirms the header** | Chosen |

The evidence is a common column name (`city`, `customer_id`), words above a column whose values mostly have digits, or lower-case identifiers above a column of capitalized values.
`Vorname,Ort` above names and towns has none, and needs the option.

## Repeated headers, dashes and row counts

`CsvReportLines` tests every record of every load, after a test of its first field. A header in another order, or other names after a byte order mark, is never skipped, since the records
after it would go to the wrong columns. Single dashes are a placeholder for missing values, and pass.

## Totals

The upload sums each column's numbers, so the check needs no second read; only `--totals skip` reads the file once more. The first and the last record are candidates.

Equality with the sum alone refuses the ids 1, 2, 3. So a record needs either a word for "total" and one sum within rounding, or a score: the matching significant digits, plus up to 3 for many
addends of one sign, plus 1 for an empty text field, minus 2 if another number does not match. The threshold is 3 plus the decimal logarithm of the number of files, since a tree of thousands of small parts has coincidences.
A labelled record with half of the sum shows subtotals, which are not skipped. The weights are estimates, and were not fitted to a collection of files.

## Cost

The client's user time for 1.5 million rows of six columns, in three alternating runs on three busy cores, was 4.9, 4.7 and 5.0 s in 0.6, and 5.3, 6.9 and 5.3 s in a build with these checks.
Of 120 spellings of two ordinary files, loaded with `--create` by both, only the one with a row of totals has another result.

### Totals that other records follow

An [independent check](../leak-and-load-check.md) loaded `Total` above `Average`, above a note, and in two concatenated reports, with doubled sums.

| Option | Result |
|---|---|
| Also test the last few records | Misses concatenations and subtotals |
| Match the label against every record | A regular expression for each text field of every load |
| **Test a labelled record against the sums before it, if one of its numbers is as large as its chunk's sum so far** | Chosen. The first subtotal of a file has those sums too |

Such a record is never skipped, since the later ones may be no data either. It needs two addends, a value of ten units for each file of the tree, and a first record without a label.

The same check found false refusals of small files in which `All` or `Total` is a value: the id 3 is the sum of 1 and 2, and a constant year is the sum of one other row, or half that of two.
A first column of row numbers is now no evidence, and so few addends count only if every number of the record matches.

## What remains

A word list that starts with `address`; subtotals without a label or a grand total; `1500, 2500, 3000, 7000` under an unknown label; averages; a translated row count in a file of one column.

**Tests.** `LoadReportRowsTest` and `LoadTextTest.keepsTheFirstRecordOfTextWithoutAHeader`; their 23 refusals failed before. `keepsAFirstRecordThatHasACommonColumnName` is the expected failure.
