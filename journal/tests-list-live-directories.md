# Tests list the directories of running replicas

**Problem.** One CI run failed in `CatalogStorageFaultTest` with `NoSuchElementException`: the listing of a follower's directory had no `raft-meta`.

**Cause.** `Files.walk` fails if a file disappears between the listing and its `stat`, and the test's `listFiles` turned that failure into an empty list.
Soon after its start, a replica renames `witnesses.tmp` and deletes `incomplete`. The product was not at fault. The empty list could also end a wait for a purged log too early.

**Evidence.** Listing three replicas in a loop for 1.5 s after their start gave 5 empty lists in 15 starts. With the fix, 30 starts gave none, while a plain `Files.walk` beside it failed 9 times, each on one of those two files.

**Fix.** `FileDamage.listFiles` skips only the file that has disappeared. No assertion, limit or workload changed.
