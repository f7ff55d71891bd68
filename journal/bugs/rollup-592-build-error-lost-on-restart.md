# A failed build lost its error on restart

`system.rollups` showed a coverage of 0 without a reason.

**Cause.** A worker stores that it has skipped a file, but not why.

**Fix.** After a restart it builds one skipped file again, which needs no new format. The test is `RollupTest.buildErrorIsReportedAfterARestart`.
