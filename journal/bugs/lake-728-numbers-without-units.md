# lake-728: numbers and Base64 were read as other values

**Found by** model testers of the connectors.

**Symptom.** A spreadsheet's `46023.125` loaded as a day of the year 46023, the JSON number 1200 as 12:00, `90` in CSV as 90 seconds, and Base64 in CSV as its letters.

**Cause.** PostgreSQL's input functions accept all four, and only some were refused for JSON.

**Fix.** `ExactText` refuses a plain number as an interval, and one with a point as a date or timestamp. A JSON number is no `time` or `bytea`. A CSV value of `bytea` that has only the letters of Base64 is refused. `--allow-rounding` restores the former reading for text.

**Test.** `LoadValueRulesTest.ambiguousCsvValueIsRefused` and `jsonRuleHoldsAtEveryPosition`.
