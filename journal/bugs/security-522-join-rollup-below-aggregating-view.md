# A reader's condition selected the pairs of a rollup behind a view

A view aggregated a join and hid rows. Whether its plan read the rollup depended on whether the reader's condition matched the bounds of a file, hidden rows included. `use_count` showed that.

**Cause.** `FactPath` declined a join only if the barrier was below the aggregate, or had deferred a condition to the second scan.

**Fix.** A deferred condition in either scan declines it. `JoinRollupTest.isNotUsedWithAConditionFromAboveASecurityBarrier` failed before.
