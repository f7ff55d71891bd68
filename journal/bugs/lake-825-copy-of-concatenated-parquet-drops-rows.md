# lake-825: `COPY` of concatenated Parquet files stores only the first

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** If several Parquet files of the same layout and size are sent in one `COPY ... (FORMAT parquet)`, as by `cat *.parquet | psql`, it succeeds with only the
rows of the first.

**Cause.** `ParquetUploadReader.openNextFile` reads the last file's footer, whose positions then point into the first file. Nothing
checks the bytes between the last position and the footer.

**Fix.** `ForeignFooters` searches for the end of one file and the start of another, for `COPY`, loads, imports and external tables. It does so only where the footer leaves bytes unexplained; see [lake-947](lake-947-concatenation-with-a-larger-last-file.md).

**Test.** `LoadValueRulesTest#copyRefusesConcatenatedParquetFiles`.

**Cost.** The header of a file's last Bloom filter may be read with its footer.
