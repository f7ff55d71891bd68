# load-44: a load dropped the named range index of a pandas frame

**Found by** a model tester of file formats. No release read that part of the footer.

**Symptom.** pandas 3 turns `set_index('shipment_id')` into a range if the ids are evenly spaced, and stores only its start, stop and step, under the footer key `pandas`.
`nyala load --create` and `CREATE TABLE ... FROM FILES` lost the ids without a warning. With one gap in the ids they are an ordinary column.

**Fix.** `PandasIndexes` adds a named range that is not empty to the file's schema as an unsupported column. The rules for such columns then apply to every kind of load: an error names it and
`reset_index()`, unless it is excluded. Computing the values was rejected: every reader of imported files would need a column without a chunk, and the range is stale once another program has filtered or split the file.

**Test.** `LoadInputTest.refusesANamedRangeIndexOfPandas`, which failed before the fix. The tester's script passes.

**Cost.** Such a file needs `--exclude-column` or must be written again. Reading the footer of a pandas file parses that JSON; not timed. Scans find columns by name, so imported files read as before.
