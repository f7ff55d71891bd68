# Indexes

**Problem.** A lookup by tracking code tests a Bloom filter in every file, and so starts a fragment on every worker: 350 to 1,260 ms of processor time on 250 workers.

## Who holds the postings

Both designs were built on the same lists per file and the same runs. Commit `54bdd7ea` has the first, behind `-Dnyala.indexPerWorker=true`. The data and the machine were those of
[indexes.md](../docs/indexes.md#measurements). The designs ran one after the other, at load averages of 53 to 152, so only the ratio of about two is reliable.

| Design | Workers asked | Processor ms per lookup after about 1 minute | After about 3 | Size |
|---|---|---|---|---|
| Each worker merges the lists of its own files | 16 | 36.3, 32.8, 30.2 | 19.2, 17.3, 16.7 | 514 MB |
| **Shards by key hash** | 1 | 15.6, 14.3, 12.5 | 8.5, 8.0, 7.0 | 431 MB |

Each further worker cost about 0.7 ms, so the first design would take about 170 ms on 250 workers, or a third of that if it asked only one replica of each file. The shards took 3.6 to 4.4 ms on 4 workers and 5.9 to 6.5 ms
on 16, whose JVMs each ran less often and were still getting faster. On 4 workers the owner's part was 9% of the profile and the scan 12%; the rest is the fixed cost of a query, so the goal of 3 ms depends on that.

## Staying exact

An owner lags behind the commits, and the coordinator may read an older version or uncommitted files.

| How the coordinator learns what a shard covers | Verdict |
|---|---|
| It sends all file ids | 38,000 ids per lookup at scale 10 |
| The owner names the last write that it has covered | Wrong for time travel and for undo, which bring back files of old writes |
| **It sends the ids of its manifests** | Built. The owner answers with the uncovered files of each, and asks for the files of a manifest only if it has never seen it |

A posting has 39 bits of the hash, so among 5 billion keys one lookup in 100 reads a block in vain. Blocks reach the scan as an ordinary condition on the row index, which needed no new message or operator.
Lists are keyed by a file's content, and cover at most 2^20 rows each, which bounds their memory for imported files of any size.

## Found on the way

- `CREATE INDEX` at first waited until no file was missing from any shard, which by reading never happens under steady loads on many workers. It now waits for the files that existed at the start.
- Upserts from `VALUES` got no key query, because the join with 2 rows was estimated at the size of the table. An index now overrides that estimate.
- The first test passed with the offset of a second list removed, because its table had no file that large. It now imports one.

## Large tables

The first version was limited to 250,000 files.

| Limit | Change |
|---|---|
| A run had at most 4 million postings, since it was sorted in the heap, and a lookup read each run | A run has segments by hash range, and a merge writes one at a time. Each run ends larger than all smaller ones together, up to 262,144 files per run |
| An owner had about 300 bytes per file in hash maps | Sorted arrays, with 44 |
| It passed over all files after each change | Coverage is kept per manifest, and computed for new ones. Runs are searched for removed files only after a quarter of the entries have been replaced |
| A response had an entry per manifest | Only for those with a key or an uncovered file |

The request still names each manifest, which would be 160 KB for one table of 20 million files. Digests over groups of manifests would bound that, and were not built. No table of more than 250,000 files has been indexed.

A hash over several columns would serve only queries that give all of them, so each column is indexed alone. A pair of columns that is selective only together is not served.

## New files

On the fleet at scale 1, lookups had a p99 of 30 ms alone and 1,382 ms in the live mix. Holders and owners each polled once a second, so every lookup scanned the files of the last upserts on many workers.
Owners now start at the commit, and a holder builds a missing list within their request. Rollups, lists and shards have a thread each, since an owner waits for other workers. 
On four workers, the time from a commit's acknowledgement to its coverage fell from between 276 and 1,083 ms to between 39 and 110 ms, over 12 commits each. A slice of 6 workers beside upserts showed no gain in latency, since even its uncovered lookups are narrow.

## Size

All three holders kept a file's list, which was 60% of the index. Keeping none would make the loss of one shard a scan of the whole column. Now one holder keeps it, and the others build it on request.
The derived files of a slice of 6 workers fell from 98 and 116 MB to 52 MB.
