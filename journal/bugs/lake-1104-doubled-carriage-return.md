# lake-1104: CR CR LF gave a file of one column a NULL row per line

**Found by** a model tester of clients.

**Symptom.** `nyala load` stored five rows for two, with a warning.

**Cause.** The parser took CR CR LF for two line ends. An empty line is skipped only if the file has several columns.

**Fix.** `CsvChunks` replaces it by LF outside quotes, and does not cut a chunk within it.

**Test.** `LoadInputTest.doubledCarriageReturnEndsOneLine`. A script showed the bug; the test was not run without the fix. `CsvChunksTest` replaces that sequence in its reference text by a regular expression.
