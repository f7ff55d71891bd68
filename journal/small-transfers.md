# Small transfers after a commit

**Problem.** In the live mix on 250 machines, tracking lookups had a p99 of 1.4 s at scale 1 and 1.5 s at scale 10, against 30 ms without writes, although the workers were 63% idle.
[Indexing files at their commit](indexes.md#new-files) did not lower it.

A slice of three workers did not reproduce it: the files of an upsert were covered after 25 to 225 ms, and no method had over 8% of a worker's samples. The following guess came from reading the code.

| After each upsert | Requests to its holders | Lane |
|---|---|---|
| Every owner of an index shard fetches the new postings | Up to 250 | BULK |
| Every worker that scans a changed file fetches its bitmap | Up to 250 | BULK |
| The writer asks two workers to copy its files, and they download them | 4 | BULK |

Each write has other holders, and BULK connections [close after two minutes](control-plane-at-scale.md#connections). So a holder could perform up to 250 TLS handshakes, which
[take seconds on one core](catalog-overload.md#handshakes), while every lookup waited for its scan of the uncovered files. At 200 commits a second, the third row uses 800 of the 62,250 possible connections each second, and so opens most of them within a run.

| Option | Verdict |
|---|---|
| Keep BULK connections open | The first use of each would still be a burst of handshakes. Opening them at the start would add half to a worker's sockets and handshakes |
| Use CONTROL | Its event loop also carries the fence and the start messages |
| An owner delays lookups until the files are covered | Not built. It treats only the lookups, and costs a small cluster more than the scan |
| **Use DATA for up to 512 KiB** | Chosen. With up to 320 peers, those connections are always open. Repair stays on BULK |

Up to 16 lists of an index are also built and read with the priority of a query, since the scans of their uncovered files would otherwise delay them. That change was not measured by itself.

## The result: a wrong guess

On the fleet, `c8d77460` had a tracking p99 of 1,163 ms against 1,464 ms, in one run each on other machines. So the handshakes were at most a small part. The run's record shows the cause:

| Workers of the lookup | Lookups | p50 / p99, ms |
|---|--:|---|
| 2: the coordinator and the key's holder | 18,876 | 44 / 217 |
| 3 | 1,237 | 92 / 837 |
| 5 or 6 | 6,514 | 218 / about 1,450 |

37% of the lookups ran on more workers, which indicates uncovered files. The slow ones come in bursts, and in each burst two or three workers are the slowest: those receive all 500 lookups a second.
Five workers are what backup scans on the other two holders would give, and those would triple the load. The third option above therefore addresses the cause, and so would lookups without backup scans of uncovered files. Neither was built, since only a fleet can test them.

Beside 200 commits a second, that build's p50 rose from 55 to 79 ms and its p99 from 1,154 to 1,578 ms, which is 43 and 37%, against 35 and 41% before. A dashboard's processor time is unchanged, its fence takes 6 ms more, and its execution 21 ms.
On three local workers at 169 commits a second, a witness spent 0.6 ms per commit in applying and storing deltas. That would be up to 12% of a fleet's worker. Merging the last manifests had 26% of it, the log 18%, and the deletion queue 9%.
