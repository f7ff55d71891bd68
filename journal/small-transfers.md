# Small transfers after a commit

**Problem.** In the live mix on 250 machines, tracking lookups had a p99 of 1.4 s at scale 1 and 1.5 s at scale 10, against 30 ms without writes, although the workers were 63% idle.
[Indexing files at their commit](indexes.md#new-files) did not lower it.

A slice of three workers did not reproduce it: the files of an upsert were covered after 25 to 225 ms, and no method had over 8% of a worker's samples. The cause was therefore found by reading.

| After each upsert | Requests to its holders | Lane |
|---|---|---|
| Every owner of an index shard fetches the new postings | Up to 250 | BULK |
| Every worker that scans a changed file fetches its bitmap | Up to 250 | BULK |
| The writer asks two workers to copy its files, and they download them | 4 | BULK |

Each write has other holders, and BULK connections [close after two minutes](control-plane-at-scale.md#connections). So a holder performed up to 250 TLS handshakes, which
[take seconds on one core](catalog-overload.md#handshakes), while every lookup waited for its scan of the uncovered files. At 200 commits a second, the third row uses 800 of the 62,250 possible connections each second, and so opens most of them within a run.

| Option | Verdict |
|---|---|
| Keep BULK connections open | The first use of each would still be a burst of handshakes. Opening them at the start would add half to a worker's sockets and handshakes |
| Use CONTROL | Its event loop also carries the fence and the start messages |
| An owner delays lookups until the files are covered | Not built. It treats only the lookups, and costs a small cluster more than the scan |
| **Use DATA for up to 512 KiB** | Chosen. With up to 320 peers, those connections are always open. Repair stays on BULK |

Up to 16 lists of an index are also built and read with the priority of a query, since the scans of their uncovered files would otherwise delay them. That change was not measured by itself.
