# answer-63: `(p).kg` ignored the column aliases of `p`

**Found by** a model tester of views. `6b86ebf` has the defect too, and `dbed90a` does not.

**Symptom.** For `parcels (kg, grams)`, `SELECT (p).kg FROM parcels p (grams, kg)` returned the first column; PostgreSQL returns the second. `(p).mass` with the alias `mass` failed with 42703, also in a view of `dbed90a`.

**Cause.** A whole row has its table's field names, which is right for the value. PostgreSQL resolves a field of a direct reference to the row as `p.kg`.

**Fix.** For `(p).kg`, `(p.*).kg` and `(p).*`, the fields get the names of the `FROM` item. A view of `6b86ebf` keeps its meaning. `ViewPrinter` prints such a field
under the name that the item has in the printed text, whichever rule the view follows.

**Test.** `ViewRowFieldTest.fieldOfAWholeRowFollowsTheColumnAliases` failed before. Five new cases there rename the columns and restore the definition, and
`AnalyzerTest` has a view of the earlier release.

**Cost.** A query that gives a column an alias and selects the field by its original name now fails with 42703, as in PostgreSQL.
