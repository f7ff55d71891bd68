# answer-64: `CREATE OR REPLACE VIEW` compared whole rows by their stored fields

**Found by** a model tester of views. `6b86ebf` has the defect too.

**Symptom.** A view that returns a table's whole row could not be replaced by the same query once the table's columns had changed (42P16). It could be replaced by the row of another table with equal
columns, which PostgreSQL refuses. A view on it then found that row's fields by their current names, and read another column after a rename.

**Cause.** `RelationEditor` compares the record types that the view has stored. They are stale, and name no relation.

**Fix.** `ViewReplacement` derives the types of the old and the new query, with the relation of each whole row in them. Another relation is refused with 42P16. An equal type keeps
the stored one, so the catalog's check is unchanged. If the old query can no longer be analyzed, only the stored types are compared.

**Tests.** Two cases of `ViewRowFieldTest`, which failed before.

**Cost.** To return another table's whole row, a view must be dropped and created again.
