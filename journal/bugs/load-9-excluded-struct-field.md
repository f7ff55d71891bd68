# load-9: an excluded struct field reappeared

**Found by** model testers of writes and of the clients.

**Symptom.** A field that `IMPORT FILES` had excluded showed its values after the table gained a field of that name, or made the
column unreadable.

**Cause.** The column mapping of a file listed only top-level names. Fields are matched by name at each read.

**Fix.** The mapping also lists the excluded fields (`ExcludedFields`), and scans and compaction read them as absent. Of two
fields whose names differ only in case, the unread one now has to be excluded too.

Earlier imports recorded nothing, and the type that the table had then is not kept, so their files are not repaired.

**Test.** `NestedFilesTest.anExcludedFieldIsNullAfterTheTableGainsItsName` failed before the fix. The original script passes.

**Cost.** A mapping may have keys from 2^30 on, which earlier releases keep and ignore.
