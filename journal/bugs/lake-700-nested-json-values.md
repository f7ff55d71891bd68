# lake-700: JSON inside structs and maps bypassed the loader's rules

**Found by** a model tester of the connectors.

**Symptom.** In a struct or map, Base64 was stored as its letters, `90000` became an interval of 25 hours, and `--decimal-comma`, `--null` and `--date-order` had no effect.

**Cause.** `JsonUpload` sent a nested value as its JSON text, so only top-level scalars passed its rules. A nested value in a CSV field had the same defect.

**Fix.** `JsonValueFormatter` walks a value along its type, and applies one rule to each field, element, map key and map value, for JSON and CSV. A JSON key that the struct lacks can be excluded like a field of a Parquet file.

**Test.** `LoadValueRulesTest`: `jsonRuleHoldsAtEveryPosition`, `optionsApplyToMapKeysButNotToTheNotationOfArrays` and `jsonFieldCanBeExcludedUnlessTheTableHasIt`.

**Cost.** The client parses nested values, once per level of nesting. That was not measured.
