# lake-1145: `12.000` in a struct was stored as 12

**Found by** a model tester of clients and connectors.

**Symptom.** The check of [lake-718](lake-718-thousands-points.md) missed the strings within nested values, and decimal commas that follow a space or are in an excluded column.

**Cause.** Only whole, loaded fields reached `DecimalPointEvidence`.

**Fix.** It follows each path within a column like a column, and sees excluded fields. A JSON number always has a decimal point, and is not checked.

**Cost.** Such files need `--decimal-point` or `--decimal-comma` too.

**Test.** `LoadValueRulesTest.pointIsAmbiguousInAFieldAndBesideAnyDecimalComma`, whose four cases failed before, and `jsonNumberOrAnotherValueOfTheFieldShowsADecimalPoint`.
