# load-12: spool files had no checksum

**Found by** a model tester of disk faults.

**Symptom.** A flipped bit changed a stored value or a result.

**Cause.** Nothing verified the spools of COPY input, of results, of wide Parquet files and of uploads.

**Fix.** `SpoolFile.readBytes` requires the checksum of the range, which its users keep in memory. Uploads are verified as in
load-3.

**Test.** Both cases of `SpoolCorruptionTest` failed before the fix.
The original script passes.

**Cost.** A CRC32C of each byte on writing and on reading, and one more buffer of 128 KiB per COPY. Not measured.
