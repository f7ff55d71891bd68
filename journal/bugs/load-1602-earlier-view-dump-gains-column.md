# load-1602: the dump of a view of 0.3 gained the new columns of a table

**Found by** a model tester of the fixes of definitions.

**Symptom.** A view `SELECT (parcels).* FROM parcel_rows` of 0.2 or 0.3 restored with a column that `parcels` had got later.

**Cause.** Such a view expands the current fields and returns only its own columns, but its definition selected `*` from that text.

**Fix.** The definition lists the view's columns if the text has more.

**Test.** `FormerDefinitionTest.definitionOmitsTheColumnsThatItsTextHasGained`, which failed before.
