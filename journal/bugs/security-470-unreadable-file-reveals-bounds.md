# The error of an unreadable file revealed hidden bounds

With all replicas of a file damaged, a view's reader got XX001 for `salary > 6999` and no row for `salary > 7000`. Only a hidden row had 7000.

`UnreadableFiles` now fails the statement if any file that the view alone admits has only dead or damaged replicas. Such readers so lose the whole table while one file is lost; pruning by the partition key would have
revealed that file's partition. It walks the files only while some replica set has no intact member. `DamagedReplicaTest.theErrorOfALostFileDoesNotDependOnItsHiddenBounds` covers it.

**External files.** Nobody records that one is missing or undecodable, so the same bisection worked on them for as long as the file stayed so.

| Option | Verdict |
|---|---|
| A list of unreadable files on each coordinator | 250 coordinators allow 250 steps of a bisection |
| Check that each file exists | One request per file and statement, and it misses undecodable files |
| **The reader's conditions prune nothing below a filter or join over an external table** | Chosen. The view's own conditions still prune. A lookup scans all that they admit |

`ParquetTreeTest.errorOfAMissingFileDoesNotDependOnHiddenRows` was the `@KnownBug` test, and now also covers views, joins and limits.

**The first read.** The read that discovers the loss of a managed file depended on that file's bounds, since a read that skips the file cannot know of the loss. With [security-712](security-712-run-time-reveals-bounds.md), a reader's conditions
skip no file that has a hidden row, except by a partition key that it may read. `DamagedReplicaTest.firstReadOfALostFileDoesNotDependOnItsHiddenBounds` was the `@KnownBug` test, and passes.
