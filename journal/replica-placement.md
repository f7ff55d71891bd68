# Replica placement and repair

**Problem.** Each distinct combination of workers is a row that every worker keeps, and repair rewrites rows, not file
entries. Three random workers out of 250 give up to 2.6 million rows: one per file, in effect.

| Option | Sets at 250 workers | Drawback |
|---|---|---|
| Random | About one per file | The replica set table is as large as the manifests |
| The writer and its two ring neighbours | 250 | A load through one worker lands on three workers, and later scans of it use only those |
| **Three ring neighbours, starting one step further for each file** | 250 | The writer usually is no holder, so a file crosses the network three times, not twice |

These are counts, not timings; a unit test places 5,000 files on 250 workers in 5 racks and finds 250 sets, three per worker,
each in three racks. Few sets also mean that few of the possible triple failures lose data. The price is slow repair: a
worker's data is in three sets, so about three pairs of workers copy it.

**Two kinds of repair.** A worker that lacks a file of its own sets fetches it and tells nobody. That covers corrupt files
and empty or old disks, and works without the catalog. Only a change of workers needs a commit. The first live member of a set
leads it, so there is no repair service; two leaders are harmless, since the commit names the set's version.

**Receivers pull.** A new write, a repair, an import's missing replica and the small-table cache all use one download, which
verifies the checksum before the file gets its name. Pushing small files inside the request would save one round trip per
write, beside two fsyncs; it was not built.

**Compaction.** The first idea was to merge only partitions that had been idle for a while, so as not to fail a concurrent
overwrite. That never merges the partition that needs it most, one with an append every few seconds. Instead a file
qualifies by its own age: a partition that is overwritten regularly has no old files.
