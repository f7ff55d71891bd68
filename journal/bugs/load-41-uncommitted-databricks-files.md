# load-41: a tree from Databricks loaded its replaced and uncommitted files

**Found by** a model tester of the clients, as an untried lead. 6b86ebf has the same code.

**How it showed.** Databricks writes plain Parquet or CSV with the markers `_started_ID` and `_committed_ID`. It leaves the files of an
overwrite, of a failed job and of a repeated task in place until a `VACUUM`, and hides them by those markers. `nyala load` and
`IMPORT FILES` skipped the markers and loaded every file, so rows were duplicated without an error.

**Fix.** `CommitMarkers` reads them. A file is excluded if a commit lists it as removed, or if its job has a marker and no commit lists it as
added. Such a file is treated like a hidden one: an error names it, and `--skip-hidden-files` leaves it out. It is not skipped by default,
because the layout of the markers comes from public descriptions, and no tree from Databricks itself was available.

**Test.** `LoadExactnessTest.refusesAFileThatItsCommitMarkersExclude`. Its four cases each loaded the excluded row before the fix.
A second tester saw that any name with such a prefix, as `_started_orders.csv`, was skipped as a marker. Now only one with a numeric id is;
`takesNoDataFileForACommitMarker` failed before. A third found that each worker of an import judged by its own markers alone. The coordinator now applies
those of all workers, which are a new field of the listing; `appliesTheCommitMarkersOfOtherWorkers` failed before. That change made `CREATE TABLE ... FROM FILES` read the footer of an
unfinished file that was to be left out, as a fourth tester found. It now lists the tree once more, before it reads footers; the same test failed before.

**A path that names one file** was not checked, so a shell loop over `out/*.parquet` still loaded such files. (A glob with several matches is a usage error.)
The markers beside a named file now apply, those of other workers too. A loop over `out/*` also named Spark's `_temporary`, whose uncommitted files were loaded.
A path inside a `_temporary` that has the attempt directory `0` or `1` is now refused. `appliesTheCommitMarkersBesideANamedFile` and
`refusesAPathInTheUncommittedOutputOfSpark` each loaded the row before.

**Cost.** A load of a tree with such a file now fails. Each `_committed_` file is read, and the directory of a named file is listed.
A file that was copied or linked away from its markers cannot be judged.
