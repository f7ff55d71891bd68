# lake-719: an ORC `char(n)` kept its padding

**Found by** a model tester who tried public bug reports of other engines.

**Symptom.** `depot = 'OSL'` and joins missed the rows of a `char(5)`.

**Cause.** The column was read as unbounded text.

**Fix.** Its trailing spaces are removed, at any depth.

**Test.** `LoadValueRulesTest.orcCharLosesItsPaddingAndAMapKeepsItsEntries`.
