# operations-1204: the spool recreated a missing data directory

**Found by** a model tester of the fix of [operations-1022](operations-1022-removed-directory-is-recreated.md).

**Symptom.** After a `COPY`, the empty directory counted as healthy, and took replicas.

**Cause.** That fix covered only scratch directories that belong to a storage directory. The spool and the default spill directory lie in the data directory.

**Fix.** No scratch directory creates its parent.

**Test.** `DerivedStoreTest.writesDoNotRecreateARemovedStorageDirectory`, whose new assertion was written with the fix.

**Cost.** If the parent of `spill-directory` is removed, spilling fails until it exists again or the worker restarts.
