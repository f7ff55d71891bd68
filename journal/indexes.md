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

## Limits

A run has at most 4 million postings, since it is sorted in the heap, and a lookup reads each run of its shard: 10 to 20 at scale 10. An owner has an entry per file of the table, and passes over them after each change, at most once a second.
Hence the limit of 250,000 files. A merge that streams to disk and coverage by ranges of files would lift both.
