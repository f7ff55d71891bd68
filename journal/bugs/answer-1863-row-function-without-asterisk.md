# answer-1863: a view of 0.3 without an asterisk returned an added column

**Found by** a model tester of the fix of [answer-1862](answer-1862-add-column-conflicts-with-dropped-view.md), which had undone that of answer-1761 for such views. Release 0.5 has the wrong rows too.

**Symptom.** After `ADD COLUMN`, `n` of `unnest(items) WITH ORDINALITY u (id, kg, n)` had the values of the new column.

**Cause.** The former fields were recorded only if the view's text had `*`. A function in `FROM` expands rows without one.

**Fix.** The text is not examined.

**Test.** The second case of `UnboundViewsTest` failed before.

**Cost.** More views of 0.2 and 0.3 are analyzed twice, and changed by their table's first `ADD COLUMN`.
