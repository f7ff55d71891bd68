# Streaming appends

## Problem

Each `INSERT` cost a file with three synced copies, two catalog commits and a barrier request. 16 sessions on four cores reached 89 inserts a second.

## Shared commits

An append commits by itself unless another one to its table is running on its worker, so a lone insert waits for nothing. The others form a batch, which an internal session
writes and commits when the running one ends, or after a second.

| Decision | Chosen | Rejected, by reasoning |
|---|---|---|
| Who commits | An internal session | The first member, whose cancellation, timeout or disconnect would affect all |
| A failure without effect, such as a duplicate key or a cancelled member | Every member commits by itself | Finding the culprit, which needs a rule for each kind of error |
| An unknown outcome | Every member gets 40003 | |
| The order after a disconnect | The batch counts as connected only while all its clients are | |

The barrier requests of a worker's sessions are shared in the same way. Before that the catalog leader used twice the processor time of a worker; the gain was within the noise of the machine.

256 pgbench sessions insert single rows through three workers. The cluster of [deletion-vectors.md](deletion-vectors.md) and pgbench share four cores, at a load average of 65 to 115.
In each run the table's count equalled the acknowledged inserts, and at most 52 files remained.

| Version | Inserts/s in the last 30 s of a run |
|---|---|
| Shared commits, with a batch at least every 100 ms | About 2,050 |
| Shared barriers too | About 2,050 |
| A batch only when the running one ends, or after a second | About 2,650 |

An insert then takes about 100 ms, which is two rounds of a batch: it waits for the running one and then for its own.

On 16 cores of an idle machine, with 4 GiB per worker, three runs each on a new cluster:

| | Inserts/s | Files at the end |
|---|---|---|
| Before, first 10 s | 451 to 467 | 945 to 2,156 |
| Now, first 10 s | 2,615 to 2,908 | |
| Now, from 30 to 40 s | 7,370 to 7,945, and still rising | 8 to 177 |

An insert takes 33 ms there, and about half of the cores are idle, so the rounds bound the rate. Opening the next batch's write while the current one commits
would take one of the two catalog commits out of a round. The same sessions upserted 753 to 791 single rows a second into one partition.

The metadata topic needed no change: it already encodes a delta once, and sends several versions in one paced round.

## Producers

The root has one number per role and producer id. A gap is refused: if 6 could commit after 5 had failed, the retry of 5 would be skipped. A commit resets `producer_sequence`, so a client
that forgets to advance it gets an error instead of losing its writes. A load label compares content but costs an entry per load forever; a sequence does neither.

36 producers sent 25,039 inserts and upserts, and repeated each after any error, while workers were killed three times and workers or a catalog replica were frozen five times.
Every transaction took effect exactly once, and no concurrent read saw a duplicate key or part of an upsert.

## Retention

The worker that owns a table's maintenance drops its expired partitions, in a commit that verifies the option. It uses the earliest of three clocks, because a single clock
that is years ahead would otherwise drop the whole table. A number without a unit is refused, since `'400'` means 400 seconds.

## Backpressure

A worker counts, once a second, the writes of the last two minutes that still have a small file in each partition to which it appends. It reads only the last manifests. Counting all small files
would slow writers forever behind a damaged file. The delay follows the commit, because before it the writer may hold the locks that compaction is waiting for.

## Not done

Appends on different workers share nothing, so 128 writers on 250 workers still make a file and two metadata versions each. Forwarding batches to one worker per table would
fix that. The receiver would ask each sender to confirm just before the commit, and name its write id. Until then a sender may withdraw and commit by itself.
Afterwards it can abort that write and see from the files whether it was committed, so that a failed or paused receiver causes no 40003. Nothing here was run on a fleet, and the effect on queries was not measured.
