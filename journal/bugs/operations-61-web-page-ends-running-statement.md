# operations-61: the web page said for good that a running write was not running

**Found by** a model tester of the clients, in Chromium. 6b86ebf does the same.

**How it showed.** After a pause of 14 s of its coordinator, the page of a `COPY` said "The statement is not running". The worker rejoined, and the
`COPY` committed, but the page never changed.

**Cause.** A dead mark was taken for the end of the worker's statements, and answered with 404, after which the page stops refreshing.

**Fix.** The answer is 503, and says that the statement may continue. The page keeps its last content, dimmed, and goes on refreshing.

**Test.** `WebOutageTest.reportsTablesAtRiskRefusedWritesAndFailingReads` checks the status, and failed before the fix.

**Cost.** The page of a statement whose coordinator has gone for good keeps asking once a second.
