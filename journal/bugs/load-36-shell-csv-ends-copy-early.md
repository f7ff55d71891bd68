# load-36: the CSV of `nyala sql` ended a `COPY` early

**Found by** a model tester of the drivers. `6b86ebf` has the defect too.

**Symptom.** A row whose only value is `\.` was printed without quotes. `COPY` took it for the end of the data, and succeeded without the later rows.

**Fix.** That value is quoted, as by the server's `COPY TO`.

**Test.** `SqlShellTest.quotesTheEndOfDataMarkerInCsv`, which failed before the fix. The tester's script passes.

**Cost.** None.
