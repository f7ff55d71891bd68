# commit-38: the undo log could fill every node's heap

**Found by** a model developer, from a gap that the fix of the metadata budget had noted.

**Symptom.** Six sessions renamed a column of 100 tables per transaction, on nodes with 256 MB of heap. After 2.1 million renames in 4 minutes, the rate had
fallen from 15,000 a second to 2,300. The run ended before any node had failed. In a later run on 6b86ebf8, a worker ran out of heap after 1.4 million renames. With larger heaps the root would pass its limit of 256 MiB instead.

**Cause.** The retention was bounded by time and by commits, but a commit can have any number of entries. Only a purge frees them, which needs a working catalog.

**Fix.** The leader purges the oldest versions early once the undo log names more than 2^20 blobs, or one per KiB of the smallest heap. Refusing changes
instead would have stopped every `UPDATE` for up to two hours. The replay is unchanged.

**Test.** `ExpiryTrackerTest`; it uses a new parameter, so it was not run before the fix. With the fix, the script made 2.5 million renames in the same time,
at 7,000 to 19,000 a second without a trend, at a load average above 100.

**Cost.** Beyond that count, earlier versions, dropped tables and their files expire before `deletion-grace-period`, and a query on them fails with 72000.
The leader walks the undo log once a second.
