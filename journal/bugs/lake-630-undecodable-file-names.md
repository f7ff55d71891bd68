# An external table omitted files whose names are not UTF-8

`Path.toString` replaces the bytes that it cannot decode with U+FFFD, so the string names another file. The listing of a shared directory then read the change time
by that string, found no file, and took it for one that a writer had just renamed. A tree of `a.parquet` and two files with Latin-1 names gave a table with 1 of its 3 rows,
without a warning. `IMPORT FILES` failed with 40001, and advised a retry that could never succeed. `nyala load` keeps the `Path`, and was right.

Both now fail with 22021 and the name, through `SourceTree.formatPath`. Reading such files would need paths as bytes in the metadata and in messages, which a rename does not justify.
`ParquetTreeTest.refreshRefusesAFileNameThatIsNotUtf8` failed before the fix. The import's 40001 was seen in a script, and `ImportFilesTest` has its test.
