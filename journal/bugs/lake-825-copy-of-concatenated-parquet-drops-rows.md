# lake-825: `COPY` of concatenated Parquet files stores only the first

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** If several Parquet files of the same layout and size are sent in one `COPY ... (FORMAT parquet)`, as by `cat *.parquet | psql`, it succeeds with only the
rows of the first.

**Cause.** `ParquetUploadReader.openNextFile` reads the last file's footer, whose positions then point into the first file. Nothing
checks the bytes between the last position and the footer.

**Fix.** `ForeignFooters` searches the bytes after the last page for the end of one file and the start of another, for `COPY`, loads, imports and external tables. It does so only if those bytes outnumber the pages', as they must in a concatenation.

**Test.** `LoadValueRulesTest#copyRefusesConcatenatedParquetFiles`.

**Cost.** Small files with large Bloom filters are read once more.
