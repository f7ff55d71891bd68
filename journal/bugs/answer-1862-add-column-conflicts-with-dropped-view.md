# answer-1862: `ADD COLUMN` failed beside the drop of a view of 0.3

**Found by** a model tester of the fix of [answer-1761](answer-1761-earlier-view-returns-added-column.md), which caused it. No release has it.

**Symptom.** The commit of `ADD COLUMN` failed with 42P01 if another session had dropped a view of 0.2 or 0.3 that reads the table through another view.

**Cause.** The statement recorded the table's former fields in every such view.

**Fix.** It changes only a view that reads a view that returns rows.

**Cost.** A concurrent drop of such a view still fails the table's first `ADD COLUMN`, as it does a rename of a column, because both change that view. The repetition succeeds.

**Test.** `UnboundViewsTest`, whose assertion on the other view failed before.
