# load-3: a Parquet COPY ignored a write error

**Found by** a model tester of disk faults.

**Symptom.** After one failed write the upload lacked 8 KiB, and wrong values were committed.

**Cause.** `FileChannel.transferFrom` discards an error once it has copied a byte.

**Fix.** `UploadFiles` writes the file itself, computes block checksums from the received bytes, and verifies every read against
them.

**Test.** `UploadStreamTest.reportsAnErrorAfterTheFirstBytes` failed before the fix. It fails the source, which the JDK treats
like the target.
The original script passes.

**Cost.** A CRC32C of each byte on writing and on reading. Not measured.
