# Reads beside frequent commits

**Problem.** On 250 one-core workers at scale 1 and 150 queries/s (commit `9fe01f71`), 200 commits a second raised p50 from 19 to 35 ms and p99 from 180 to 328 ms. The fence took 11 ms instead of 2,
an append took 1.26 s, and the catalog's leader used both of its cores.

## The fence

At 400 versions a second, a witness is nearly always ahead of the coordinator, and the latest commit is not known to be stable. A query so took four round trips: poll, fetch and two confirmations. It was also planned twice.

| Option | Verdict |
|---|---|
| Acknowledge a commit once the witnesses know it to be stable, and read the highest stable position of the answers | No reader waits, but a read could miss what an earlier read has seen, and each write takes another round trip. Not built |
| **Read the latest stable state that contains the answers** | A worker keeps its last 64 states, within 2 MiB of blobs |
| Reuse a plan if its tables are unchanged | The queried tables are the ones being written. Above 100 versions a second, a session now plans after the fence |

Three rules make such a state available. Each only produces executions that a slower network could produce too.

- A witness omits the versions whose fsync is running, unless its flags rest on them or they change the witness set.
- It delays its answer until the leader has announced that position as stable. After one delay of 50 ms without an announcement, it stops delaying.
- The answer has up to 16 KiB of the deltas that the poller lacks.

In the simulation, 1,000 reads beside 1,000 commits a second then needed no confirmation. Its disks take no time, so only a unit test covers the first rule.
**A local comparison showed nothing:** lookups took 14 ms at the median before and after, because eight workers, three replicas and the writers saturated four cores.

## The leader

| Finding on the fleet | Change |
|---|---|
| 10,000 packets a second. A worker with a running commit got every version at once, so slow commits caused more messages, which slowed the commits | It gets the versions once, with the answer to its commit. After a burst, rounds send 2,500 messages a second beyond 32 per round. A fixed low rate was tried first, and would have delayed sparse changes too |
| Snapshots took 14% of its time, and 50 MB/s on each follower: one followed every 2 s of applying | That time grows with the snapshot, by 1 s per 20 MB. A restart replays as much more |
| Merging column sketches took 14%, three quarters of it converting between 4 and 8 bits per bucket | The catalog keeps merged sketches at 8 bits. A test shows equal statistics, so no feature level is needed |
| Each request without a commit id searched all remembered ids: 3%, and 8% locally | It searches none |

## Each worker

Applying deltas took 18% of the workers' time outside the compilers, and checkpoints 3%.

- Merging the tail manifest took 10%. It now copies columns instead of creating entries. A logarithmic tail would encode fewer entries, but changes the blobs and so needs a feature level.
- A checkpoint follows four to eight times the root's size of log, instead of one to two.
- An append to a `KeyLog` copied its list of chunks, which has thousands after two hours at this rate. Versions now share it.

The changes were not timed apart.
