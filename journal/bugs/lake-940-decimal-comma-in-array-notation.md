# lake-940: `--decimal-comma` changed the numbers of an array in a CSV field

**Found by** a model tester of the fix of [lake-700](lake-700-nested-json-values.md), before any release had it.

**Symptom.** `{59.913,10.752}` was stored as `{59913,10752}`.

**Cause.** That fix applied the options to the elements of PostgreSQL's notation, in which a comma separates elements, so a point is always a decimal point.

**Fix.** That notation is sent unchanged again. Only its `bytea` elements are checked for Base64.

**Test.** `LoadValueRulesTest.optionsApplyToMapKeysButNotToTheNotationOfArrays`, whose first version asserted the wrong behavior.
