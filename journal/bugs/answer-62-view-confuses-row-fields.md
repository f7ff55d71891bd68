# answer-62: a view read another field of a whole row

**Found by** a model tester of the fixes to dumps. `6b86ebf` has the defect too.

**Symptom.** `SELECT (parcels).kg FROM parcel_rows`, where that view returns the whole row of a table, failed after `kg` was renamed, and read another column once that had
the name. A column that only such a view used could be retyped or dropped. A view with two whole rows read the wrong field once their field names became equal.

**Cause.** A record was recognized as a relation's row by its current field names, and only if the view's own text named the relation.

**Fix.** `RelationRows` knows the relation of each row type in a statement. A field that a view selects, also by `.*` or as a column of `unnest` in `FROM`, is a dependency and is bound
by its id, wherever the row comes from. The search for the same mistake found the case of `unnest`. A field of `DataType` for the relation was rejected: types are stored, sent and compared everywhere.

The same tester found three gaps in the printing of such views (load-33): a renamed field under a cast, `schema.table.*` as a row, and `.*` of another view's row.

**Test.** `ViewRowFieldTest`. Fourteen of its 16 cases failed before the fix. The tester's three scripts pass.

**Two regressions,** found by a model tester of views. A view of `6b86ebf` that also uses the table's whole row itself lost the binding of the other view's row, and has it again
(`AnalyzerTest.aViewOfAnEarlierReleaseBindsAnotherViewsRowOfATableWhoseRowItUses`). The new dependency could hide a table of the same name later on the search path, and is now bound
without a name (`ViewRowFieldTest.theTableBehindAnotherViewDoesNotHideATableOfTheSameName`). Both tests failed before, and both of the tester's scripts pass.

**Cost.** The bindings of a view end with a flag that earlier releases ignore. A view that one of them defined has no record of the fields that it selects from other views, and
found them by name until [answer-1488](answer-1488-earlier-view-finds-row-field-by-name.md).
