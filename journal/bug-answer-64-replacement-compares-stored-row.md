# answer-64: `CREATE OR REPLACE VIEW` compares whole rows by their stored fields

**Found by** a model tester of views. `6b86ebf` has the defect too. It is open, and no fix has been tried.

**Symptom.** A view that returns a table's whole row cannot be replaced by the same query once the table's columns have changed (42P16). It can be replaced by the row of another table with equal
columns, which PostgreSQL refuses. A view on it then finds that row's fields by their current names, and reads another column after a rename.

**Cause.** `RelationEditor` compares the record types that the view has stored. They are stale, and name no relation.

**A possible fix.** The coordinator compares the relations of both rows by `RelationRows`, and keeps the stored type if they are the same. The catalog's check then stays as it is.

**Tests.** Two cases of `ViewRowFieldTest`, which are expected to fail.
