# lake-941: `--null` turned quoted members of a CSV field into NULL

**Found by** a model tester of the fix of [lake-700](lake-700-nested-json-values.md), before any release had it.

**Symptom.** `{"NULL"}` and the JSON string `"NA"` in a struct became NULL, although a quoted field stays text. `--allow-rounding` did not admit `bytea` in the escape format there.

**Cause.** The members of a CSV field got the rules of JSON files.

**Fix.** They get those of CSV: a marker is NULL only for a member that is no text or JSON, or with `--quoted-null NULL`.

**Test.** `LoadValueRulesTest.quotedMembersOfACsvFieldStayText`.
