# lake-825: `COPY` of concatenated Parquet files stores only the first (open)

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** If several Parquet files of the same layout and size are sent in one `COPY ... (FORMAT parquet)`, as by `cat *.parquet | psql`, it succeeds with only the
rows of the first.

**Cause.** `ParquetUploadReader.openNextFile` (`ParquetUploadReader.java:127`) reads the last file's footer, whose positions then point into the first file. Nothing
checks the bytes between the last position and the footer.

**Proposed fix, not built.** Refuse an upload in which `PAR1PAR1` follows a footer in the bytes that its own footer does not refer to.

**Test.** `KnownClientBugsTest#copyRefusesConcatenatedParquetFiles`.
