# lake-726: an ORC decimal without a precision did not load

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** Files in the format of Hive 0.11 failed with "DECIMAL precision must be in range".

**Cause.** The library reports an absent precision as 0, so the default never applied.

**Fix.** Such a column is `numeric(38,18)`. The library would round a value with more fractional digits, so its stored scale is checked.

**Test.** `LoadValueRulesTest.orcCharLosesItsPaddingAndAMapKeepsItsEntries`.
