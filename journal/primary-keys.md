# Primary keys and upserts

## Problem

A key must hold for concurrent writers on every path, including imports, although the catalog sees only files and there is no index of keys.
Because the key contains the partition key, two rows can collide only within one partition.

## Options

Only the chosen one was built.

| Option | Assessment |
|---|---|
| Verify at the commit that the partitions are unchanged | No lock, but any two concurrent writers conflict |
| Lock the partitions at each `INSERT`, until the commit | Simple, but a load of an hour or an idle transaction would stop every other writer |
| A key index that the commit updates | State and work in the catalog that grow with the rows |
| **Check at the statement without a lock; lock at the commit, and check again only if the partitions have new content** | Chosen. Loads run in parallel, and only their commits take turns. The loser of a race learns it at `COMMIT` |

- The check is in `StatementContext.addChanges`, so a new way to add files is checked unless it states that it only moves keys.
- It is a query: the partition's keys, semi-joined with those of the new files, and grouped. Its reads are not recorded, since that would change load label digests and conflict checks.
- A key lock is a negative id in `Change.LockFiles`, so the queue, deadlock detection, timeouts and release are those of file locks.
- The value of `ReadKey.AppendTarget` includes a hash of the key, which is 0 without one. Old logs replay as before, and a write that began without the key fails.
- A repeated labelled load finds its own keys. It is not checked, because the catalog skips its commit.
- `bpchar` without a length is refused. Its padding is removed by the analyzer, which the check bypasses, so the first version accepted both `'a'` and `'a '`.

## Upserts

`ON CONFLICT` is analyzed as a `MERGE` on the key. It first queries the partitions of its rows and locks them, so concurrent upserts do not search in vain, and it scans only those partitions.
The commit's check does not rely on that lock. Updated and inserted rows go to one file per partition.

The first version checked `NOT NULL` within the source. That call is volatile, so every upsert passed through the coordinator and got no key query. The query for the partitions checks it now.

A statement that holds its lock for a search, two writes and three catalog commits is too slow for single rows. If every assignment is `c = excluded.c`, the statement cannot fail on an
existing row and its row count is known, so its rows wait in the insert buffer, where a later row overwrites an earlier one. They then also [share commits](streaming-appends.md).

## Measurements

The cluster of [deletion-vectors.md](deletion-vectors.md), on four cores.

Two sessions upsert 20,000 rows per statement for 10 minutes, without pause: 80% random existing keys in three partitions, and 20% new ones. A third session aggregates
the whole table each second. The table grew from 6 to 13.2 million rows, and its final count, distinct count and sum were exact. One run.

| Minute | Rows/s | Slowest upsert, s | Data files | Query, ms | Load average |
|---|---|---|---|---|---|
| 1 | 75,018 | 1.26 | 120 | 58 | 93 |
| 2 | 68,070 | 1.50 | 164 | 59 | 103 |
| 3 | 72,282 | 1.24 | 40 | 54 | 72 |
| 4 | 70,483 | 1.16 | 94 | 57 | 50 |
| 5 | 65,854 | 1.34 | 115 | 61 | 34 |
| 6 | 60,470 | 1.35 | 89 | 65 | 45 |
| 7 | 51,354 | 1.50 | 172 | 73 | 76 |
| 8 | 49,484 | 1.36 | 108 | 72 | 54 |
| 9 | 48,614 | 2.47 | 94 | 75 | 66 |
| 10 | 35,961 | 2.37 | 203 | 94 | 109 |

The mean is 60,033 rows/s. The searched partitions grew from 3 to 10 million rows, and each statement scans them, which probably explains most of the decline.
At a fixed 20,000 rows/s, in statements of 10,000, a second run of 10 minutes had a median of 0.28 to 0.35 s per minute and a maximum of 1.18 s, counted from when a statement was due.
The table had 59 to 218 data files, and the query took 52 to 69 ms, at a load average of 88 to 149.

On commit `68452ec4`, with 80% of the keys among the first 6 million, the same rate had medians of 0.15 to 0.30 s, 58 to 222 files, queries of 33 to 107 ms, and exact totals. In the first six minutes, at a load average of 40,
the maximum was 1.9 s, during a compilation on the same cores. At 119 to 142, 8 statements took 2 to 2.6 s.
On `dff88f46`, without other work on those four cores, the slowest of 1,200 took 0.78 s, although the load average reached 181, and the totals were exact. The upsert itself had not been changed, so we attribute the 8 to the shared cores.

One insert of a random key into an unsorted partition of 30 million rows took 0.17 to 0.35 s.

120 pgbench sessions, single rows into one partition, 12 or 15 s, at a load average of 30 to 50:

| Statement | First version | Now |
|---|---|---|
| `INSERT` | 80/s | 310 and 480/s |
| `DO UPDATE SET n = excluded.n` | Not measured; it took the path below | 260 and 270/s |
| `DO UPDATE SET n = t.n + 1` | 7/s | 13/s |

The first version started a batch every 100 ms even while one waited for the lock, which filled the lock's queue with small batches, and every waiter polled each 2 ms.
Within a block, an `INSERT` of one row into a million takes 4 to 5 ms for its check.

`KeyedTransactionRun` compared 1,425 statements of two interleaved sessions with PostgreSQL 15, without a difference.

## Not done

- The check reads the key column of a whole partition if the new keys are random. Its cost on partitions of billions of rows was not measured.
- Upserts with other expressions, and `DO NOTHING`, are not batched.
