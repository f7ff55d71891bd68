# operations-52: XX001 although a holder was only unreachable

**Found by** the history checker in seed 8014, once its [rule for missing files](../history-checker.md#the-exact-rule-for-a-missing-file) was exact. It is a remainder of
[runtime-16](runtime-16-scattered-corruption.md).

**Symptom.** A query could not download a small table's file from two holders that were restarting, and the third had lost it. The query failed with XX001, although an intact replica existed.

**Cause.** A retry excludes a replica after any failure to read it, and a file counted as lost once all its replicas were excluded.

**Fix.** Only a replica that was missing or corrupt counts. Otherwise the query fails with 57P03 or 08006, which a client retries.

**Test.** `AttemptScheduleTest.aFileIsNotReportedAsCorruptIfTheDownloadFromOneHolderFailed` failed without the fix.

**Cost.** None.
