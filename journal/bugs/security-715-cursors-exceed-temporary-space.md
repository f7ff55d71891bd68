# security-715: open cursors together exceeded max_temporary_bytes

**Found by** a model developer, as the remainder of security-383.

**Symptom.** Each cursor could have that much on disk, and a session 1,000 cursors.

**Cause.** The limit applied to each result by itself.

**Fix.** When a result is complete, its bytes on disk and those of the session's open cursors must fit the limit together, or the statement fails with 53400.

While a query runs, its session can hold up to twice the limit.

**Test.** `ResourceGroupTest.openCursorsShareTheLimitOfTemporarySpace`, which fails on 0.5.
