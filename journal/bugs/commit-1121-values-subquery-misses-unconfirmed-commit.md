# commit-1121: `INSERT ... VALUES` with a subquery missed a commit that ended with 40003

**Found by** a model tester of the core under faults. It is a gap in the fix of commit-700.

**Symptom.** In a `READ COMMITTED` block with an earlier write, `INSERT INTO report VALUES ((SELECT count(*) FROM orders))` stored 1, although it followed an unconfirmed commit that made the count 3.

**Cause.** The write barrier was not renewed for any `INSERT` of a `VALUES` list, since a buffered one reads nothing. One with a subquery, `WITH` or `OVERWRITE` is not buffered.

**Fix.** `InsertCommand` renews an expired barrier, and takes a new snapshot, wherever it does not buffer the rows. The syntax tree has no traversal, so the decision follows the analysis. Since [commit-1426](commit-1426-buffered-insert-skips-barrier.md) every `INSERT` renews it before the analysis.

**Test.** `SessionVisibilityTest.insertOfValuesRenewsAnExpiredBarrier`; its three unbuffered cases failed before the fix.

**Cost.** For such a statement, one round trip to the catalog and a second analysis, at most once a second.
