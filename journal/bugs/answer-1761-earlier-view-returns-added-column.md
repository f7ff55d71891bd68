# answer-1761: a view of 0.2 or 0.3 returned an added column under the name of another

**Found by** a model tester of the fix of [load-1602](load-1602-earlier-view-dump-gains-column.md). 0.3 and 0.5 have the wrong rows too.

**Symptom.** After `ALTER TABLE parcels ADD COLUMN cost int`, the column `fee` of `SELECT (parcels).*, fee FROM parcel_rows` had the values of `cost`. Since load-1602 its definition failed with 42702.

**Cause.** Such a view has no record of the fields of another view's row. It expanded the current ones, and took its columns by position.

**Fix.** `ADD COLUMN` now records the former fields in the view, as a rename does ([answer-1488](answer-1488-earlier-view-finds-row-field-by-name.md)). For columns that an earlier release added,
`GainedRowFields` omits the last fields until the text has as many columns as the view. If the view expands the rows of several tables, the names must match too, and otherwise it fails with 55000.

**Tried.** Accepting a text whose first names are the view's. Column aliases make those equal also for shifted values, which the test of the refusal showed.

**Cost.** `ADD COLUMN` lists the views, as a rename does. Such a view is analyzed at least twice. One that expands the rows of several tables under aliases is refused also if only the last has gained a column, where 0.5 was right. Nothing was timed.

**Limit.** A field that an earlier release added is not detected if the view's column count stays the same, as under `SELECT c FROM (SELECT (r).*, fee ...) s (a, b, c)`, or after a drop of another column. The changelog says to check those views, and `EarlierViewTest` shows it as a known bug.
Nothing stored tells whether a column is older than the view, so the only further step would be to refuse every such view, the right ones included.

**Test.** `AnalyzerTest.aViewOfAnEarlierReleaseOmitsTheFieldsThatARowHasGained`, `aViewOfAnEarlierReleaseFailsIfItsGainedFieldsAreAmbiguous` and `UnboundViewsTest`, which all failed before.
The finder's script passes on a directory of 0.3, and so does a variant in which 0.5 adds the column, followed by a dump and restore.
