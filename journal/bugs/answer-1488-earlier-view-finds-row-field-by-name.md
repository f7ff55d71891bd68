# answer-1488: a view of 0.2 or 0.3 found the field of another view's row by name

**Found by** a model that tried to show that the remainder of [answer-62](answer-62-view-confuses-row-fields.md) has no fix.

**Symptom.** `SELECT (parcel).kg FROM parcel_rows`, in a view of those releases, failed after `kg` was renamed, and read another column once that had the name.

**Cause.** Such a view has no record of these fields. But its names still denote the right columns until the first of them is renamed or dropped.

**Fix.** That commit also stores the relation's column names, from before the change, in each such view that reads it through another view. It needs no analysis, and the view's other bindings stay.
Defining the view again was rejected: it needs the owner's rights and a printable text, and changes the meaning of column aliases in a view of 0.3.

**Test.** `ReleasedDataTest.viewsKeepTheFieldsOfAnotherViewsRows`, on directories that both releases wrote. It failed without the stored names.

**Cost.** The bindings end with a list that earlier releases ignore. Such a view is still no dependent of the column: after a drop it fails, and it no longer reads a new column of that name.
A rename under an earlier release left no record. The changelog says how to check for it.
