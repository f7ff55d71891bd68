# Exact conflict detection

## The problem

A commit that removed rows carried a fingerprint of the files that it had seen. To survive compaction, a merged file's id
was chosen so that its 28-bit lineage hash was the sum of its sources'. The first files of writes 4,208 and 11,168 have
equal hashes, and two increments of one row by INSERT OVERWRITE both committed.

The check was also in the wrong place. Each statement added it for itself, against its own snapshot, and only inside
`BEGIN` or after another change. It missed a TRUNCATE that began a query message, every DROP TABLE, and any row that
arrived between `CREATE TABLE u AS SELECT * FROM t` and `DROP TABLE t`.

## Options

| Option | Why not |
|---|---|
| A wider hash | Compaction must preserve it, so it would have to be stored per file |
| The commit version in each manifest entry | Bulk manifests are distributed before their version is known |
| The list of the base files in the request | 600 KB for 100,000 files, and it needs the lineage of merges as well |
| One modification version per table | A loader on any partition would fail every overwrite |
| **The base snapshot's closed writes, its row count, and a log of merges** | Chosen |

A file id contains its write id, and the commit that adds a file closes that write. "The next write id and the open writes"
therefore says exactly which files a version had seen, as a PostgreSQL snapshot does for transactions. A merged file counts as
seen if all its sources do; the merge records live as long as the removed sources, for the deletion grace period. If
every present row was seen, an equal row count proves that none was removed. The request has about 20 bytes plus the open
writes, and manifests are unchanged. A transaction older than the grace period can get a false conflict, never a missed one.

`ConflictDetectorTest` compares the decision with a model that tracks row identities, in both directions.

The checks now derive from the transaction's changes, in one class, so a new statement cannot forget them. They go first
in the commit and refer to a committed snapshot, which removes the transaction's own rows from the question. The base is
the first read of the table. Using the transaction's first snapshot for all tables would have been simpler, but
`BEGIN; SELECT 1; TRUNCATE t` would then conflict with loads that the TRUNCATE had every right to remove.

A TRUNCATE or DROP that is a whole transaction is not checked: the client learns nothing before the commit, so it is
equivalent to one that ran at that instant, and a retention job would otherwise fail whenever a loader is active. A
protocol Flush ends that exemption. The argument needs DROP PARTITION to carry its conditions. It used to carry the matching
values, and could erase the part of a concurrent insert that fell into existing partitions while keeping the rest.

## The cost of DROP PARTITION

One change per distinct value meant one pass over the table per value, each decoding and sorting whole manifests into objects:
30 days of a table partitioned by depot and day stalled all commits for seconds. It is now one pass, which copies packed
columns by index. Overwrites find their partitions by binary search.

Four workers with 1 GB heaps on 32 otherwise idle cores, just restarted, and 100,500 partitions in 67 depots. The range of three runs:

| | Before | After |
|---|---|---|
| Dropping 30 days | 1,753 to 2,853 ms | 120 to 215 ms |
| The slowest INSERT into another table meanwhile; the median is 35 ms | 1,183 to 2,145 ms | 90 to 136 ms |
| Then dropping 365 days | 13,474 ms, in one run | 43 to 91 ms |
| The slowest INSERT meanwhile | 9,126 ms, in one run | 48 to 95 ms |

The second drop is faster than the first because the code has been compiled by then.

## Load labels

A repeated label was a no-op whatever the rows were, and still reported them as inserted. The label's entry now holds the
sum of a 64-bit hash of each row, which does not depend on order, on the number of writers or on file boundaries. File
checksums would have depended on all three. NULLs add nothing, so a retry after ADD COLUMN still matches. The digest covers the
whole transaction, since the whole transaction is skipped, and omits table ids, since `nyala load --create` has none yet.
