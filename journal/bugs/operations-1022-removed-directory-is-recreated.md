# operations-1022: a write recreated a removed storage directory

**Found by** a model reader of the fixes of 0.6. It was reproduced only by its test.

**Symptom.** The first spill file, derived file or cached extent after the removal created the directory again. The worker takes an empty directory for a new disk, and would store replicas on the file system above it.

**Cause.** `Files.createDirectories` creates all missing parents.

**Fix.** These three create only directories below the storage directory. The write fails otherwise.

**Test.** `DerivedStoreTest.writesDoNotRecreateARemovedStorageDirectory`, which failed before the fix at its spill file. The cache has no case.

**Cost.** None.
