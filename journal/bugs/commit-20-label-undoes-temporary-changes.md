# commit-20: a repeated label undid the TRUNCATE of a temporary table

**Found by** a model tester of clients. A loader repeated `INSERT INTO t SELECT * FROM staging; TRUNCATE staging` under its label. The
temporary table kept its rows, and the next batch stored them again.

**Cause.** A commit with a duplicate label discarded the temporary changes too, against the documentation.

**Fix.** Temporary changes follow every successful `COMMIT`.

**Test.** `LoadLabelTest.repetitionStillChangesTemporaryTables` failed before the fix.
`repeated_label_undoes_temporary_truncate.py` passes.

**Cost.** None known.
