# commit-39: a copy and write-back beside DROP and ADD COLUMN moved values into other columns

**Found by** a model tester of the fix of [commit-37](commit-37-write-after-swapped-names.md). One transaction copied a table, another dropped a column and
added one, and the first truncated the table and inserted its copy by position. Every value moved one column on. After a rename and a new column of the
old name, the renamed column became NULL.

**Cause.** That fix compared only the names of the columns that existed at the read. It spared new columns for loaders, which erase nothing.

**Fix.** A transaction that has read a table, removes rows from it and inserts others fails with 40001 if a name or a position has passed to another column between
the read and the insert (`WriteBackChecks`). A plain rename, a new last column and the drop of the last one do not count, and an `UPDATE` alone is no insert.
The first fix also spared the rows that a `MERGE` inserts beside its deletions, as another model tester found. They now count as an insert.

**Test.** `DefinitionConflictTest.rowsThatWereReadDoNotReplaceThoseOfATableWhoseColumnsHaveMoved` fails without the fix, and another test has the changes that
must not conflict. Both testers' scripts pass.

**Cost.** A reload by `DELETE` and `COPY` also fails if such an `ALTER` commits between the two, since the `DELETE` has read the table.

**Row changes.** The first fix left an `UPDATE` from the copy, after a rename and a new column of the old name, which wrote into the new column. A model developer
found that a condition on that name is worse: `DELETE ... WHERE w IS DISTINCT FROM (SELECT w FROM copy)` erased rows that both serial orders keep.
A `DELETE`, `UPDATE` or `MERGE` now fails with 40001 if a column that it reads or assigns has the name that another had at the transaction's first read, also if it
finds no row. The four cases of `DefinitionConflictTest.rowChangeDoesNotUseANewColumnUnderTheNameOfOneThatWasRead` failed before. A plain append is still exempt (promise T5).

A model tester of that fix moved the condition into an earlier statement, or a view. After such a statement, and with a view, any replaced column of the table now counts.
The tester also got 40001 for an `ALTER` after an `INSERT ... VALUES`, whose buffered rows were compared at the commit. They are now compared as of their statement.
Three more cases of `DefinitionConflictTest` failed before those two changes.

A further model tester removed the selected rows with `DROP PARTITION` or `TRUNCATE`, or had the replacement renamed or undone before the `DELETE`. A second read of a table with a
replaced column now fails every later removal or change of its rows. The four cases of `DefinitionConflictTest.rowsAreNotRemovedAfterAReadOfAReplacedColumn` failed before.
