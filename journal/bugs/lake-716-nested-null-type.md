# lake-716: a nested field of the null type failed every later refresh

**Found by** a model tester of the journal's leads.

**Symptom.** After a first file with only empty lists, or only NULL in a field, a file with integers there failed the refresh with 42804.

**Cause.** Only a whole column without values was replaced.

**Fix.** If a part of type text meets another type, the column is inferred from all files and replaced, and their entries with it. The inference fails if that part has text. A refresh now also widens integers to `numeric` or `double precision`, as its documentation says.

**Test.** `ForeignValuesTest.fieldWithoutValuesGetsTheTypeOfALaterFile` and `refreshWidensIntegersToFractions`.
