# lake-1484: a table's files without its log load as a plain tree (mostly fixed)

**Found by** model testers of the loader. [foreign-trees.md](../foreign-trees.md) has the other evidence that is used.

**Symptom.** The data files of a Delta Lake table, copied without `_delta_log`, loaded with the rows that the table had deleted or replaced.

**Wrong guess.** Their names were taken to be those of Spark's plain output. The form is equal, but Delta Lake draws a UUID per file, and plain Spark one per job. Plain Spark also leaves `_SUCCESS`.

**Fix.** `DeltaFileNames` groups a tree's files by the directory above their `column=value` directories. It refuses a group of several files with Spark's names in which no UUID occurs twice, unless a
`_SUCCESS` covers them. The marker may be above a path that names one partition, and in an import on another worker, so listings report it from feature level 8. delta-rs is known file by file: by Spark's name with a
writer in Rust, or by its earlier `VERSION-UUID-N.parquet`.

**Cost.** Plain Spark jobs that each write one file and no `_SUCCESS`, as a dynamic partition overwrite may, leave the same tree, and need `ALL_FILES_CURRENT`.

**What remains.** One file of Spark; a table that was converted in place and kept its `_SUCCESS`; renamed files; and Trino, whose names are the same for Hive and Delta Lake.

**Tests.** `ForeignTreeTest.refusesTheFilesOfADeltaTableWithoutItsLog`, which failed before, `loadsTheAppendsOfPlainSpark` and `ParquetTreeTest.filesOfADeltaTableWithoutItsLogAreRefused`.
Their files have the names of those programs, but Nyala and DuckDB wrote them.
