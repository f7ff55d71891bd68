# lake-942: a spreadsheet's `46023,125` loaded as a date

**Found by** a model tester of the fix of [lake-728](lake-728-numbers-without-units.md).

**Symptom.** It became 46023-05-05.

**Cause.** That fix knew only the point.

**Fix.** A number with either separator is refused as a date or timestamp.

**Test.** `LoadValueRulesTest.ambiguousCsvValueIsRefused`.
