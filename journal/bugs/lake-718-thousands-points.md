# lake-718: `12.000` was stored as 12

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** In a semicolon-separated file, the counts `2.155`, `640` and `12.000` became 2.155, 640 and 12.

**Cause.** [load-10](load-10-csv-values.md) refused such numbers only for columns with fewer than three fractional digits, which `--create` never chooses for them.

**Fix.** `DecimalPointEvidence` follows each column of a file. If every point in it could separate thousands, and the file has semicolons or a field such as `19,47`, the load fails until an option settles it. Another column is no evidence of a decimal point, since version numbers have one in every region.

**Test.** `LoadValueRulesTest.pointsThatCouldAllSeparateThousandsAreRefused` and `anotherValueOfTheColumnShowsADecimalPoint`.

**Cost.** Such a file needs `--decimal-point` if all values of a column have three fractional digits and are between 1 and 1,000.
