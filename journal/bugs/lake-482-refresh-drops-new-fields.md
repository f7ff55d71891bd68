# A refresh ignored new struct fields

A column of a Parquet tree was widened only if the new files' type held the old one. A file with a new field that also lacked an old one therefore lost the new field silently, and
`numeric(2,2)` after `numeric(2,1)` failed every refresh. The types are now merged. A new level of directories, and a location without files, now give warnings.
The two tests `ParquetTreeTest.refreshW*` failed before the fix.
