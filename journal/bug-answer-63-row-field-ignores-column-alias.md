# answer-63: `(p).kg` ignores the column aliases of `p`

**Found by** a model tester of views. `6b86ebf` has the defect too, and `dbed90a` does not. It is open, and no fix has been tried.

**Symptom.** For `parcels (kg, grams)`, `SELECT (p).kg FROM parcels p (grams, kg)` returns the first column; PostgreSQL returns the second. `(p).mass` with the alias `mass` fails with 42703, also in a view of `dbed90a`.

**Cause.** A whole row has its table's field names, which is right for the value. PostgreSQL resolves a field of a direct reference to the row as `p.kg`.

**A possible fix.** `ExpressionBinder.listRecordFields` takes the names from the `NamedItem` for such a reference, except in views of `6b86ebf`. The style `ALIASED` of `ViewPrinter` relies on the
present rule, and would have to print both meanings.

**Test.** `ViewRowFieldTest.fieldOfAWholeRowFollowsTheColumnAliases`, which is expected to fail.
