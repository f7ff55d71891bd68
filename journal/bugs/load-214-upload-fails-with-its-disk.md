# load-214: a Parquet upload failed with the disk that received it

**Cause.** The upload was on one disk while it was decoded, and over 64 MiB of input are not kept for a retry.

**Fix.** With several disks it is written to two, through their executors, and a copy is given up at its first error or when its disk blocks. A first version
changed copies only after an I/O error, and the test still failed: a file that is truncated while it grows has a hole. A checksum error now counts too.

The unfinished output files of such a `COPY` are still on one disk each.

**Test.** `SeveralDisksTest.aParquetUploadSurvivesTheFailureOfTheDiskThatReceivesIt` failed before the fix.
