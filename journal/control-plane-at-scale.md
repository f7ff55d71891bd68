# The control plane at 1,000 workers

**Problem.** A review computed four costs that grow with the cluster: sockets per worker, topic messages per version, the view that each load digest rebuilt, and the manifests that each removal read.
The simulation of 1,000 workers ran without connections between them. Unless stated, figures are from four cores of a shared machine, at a load average of about 20 on 32 cores.

## Connections

Every worker opened a CONTROL and a DATA connection to every peer, and kept each BULK connection for good: up to 6,000 sockets among 1,000 workers (computed).

| Option | Why not, or why |
|---|---|
| Open CONTROL on demand too | Reachability and replica reports rest on it, and a cold query would wait for handshakes. An idle one costs no traffic |
| Open DATA on demand at every size | 250 cold TLS handshakes [took 5 s on one core](catalog-overload.md#handshakes), which the first wide shuffle would pay |
| **Open DATA ahead with up to 320 peers, and else on demand** | Chosen. Nothing changes at 250 workers, and an idle worker among 1,000 keeps about 2,600 sockets |

- A stream of one frame of up to 8 KiB uses the CONTROL connection if there is no DATA connection, so a wide shuffle of few rows causes no handshake.
- BULK connections, and DATA connections beyond 320, close after two minutes without use. The pool counts its own sweeps, so a pause is no idle time. Expiry and reuse race on one atomic counter, so no caller gets a connection that is about to close.
- The limit of 1,024 unverified connections rises by the node's control connections, since all peers may open two lanes at once. A stranger cannot raise it.

No real cluster above 320 workers was run. The first large shuffle there pays its handshakes, which was not measured.

## Topics

Subscribers at one cursor share one encoding. The first 12, which include the witnesses, and each worker with a commit in progress get a version at once. The others get it in rounds of at most 20,000 messages a second.
One publisher and 1,000 subscribers over loopback in one JVM, with deltas of 200 bytes, in two warm runs of 5 s:

| Versions a second | Publisher's processor time, before; after | Messages a second | Mean delay |
|---|---|---|---|
| 10 | 198 to 213; 195 to 203 ms/s | 10,000; 10,000 | 14; 12 to 15 ms |
| 200 | 677 to 902; 487 to 491 ms/s | 36,000 to 42,000; 22,500 | 13 to 16; 25 to 26 ms |

The guess that encoding mattered was wrong for small deltas: the first row isolates it, and shows no gain, since a message costs 20 µs either way. Pacing gives the whole gain. The old publisher batched only by saturating its loop, which also carries Raft's
messages and the commits. The price is 11 ms more delay in a burst, during which a query fetches the delta from a witness. A tree of relays would divide the writes, but a frozen relay would delay its subtree; it was not built.

## The membership view

A digest now replaces only the loads or calibrations, and shares the order and index of the previous view.
Idle processor time per worker, from `/proc/PID/task/*/schedstat` over 30 s, starting 50 s after `nyala cluster start`, without tables, on 32 cores with no other work, one run each:

| Workers | Before: all threads; without the compiler; control loop | After |
|---|---|---|
| 32 | 8.8; 6.3; 3.1 ms/s | 9.1; 6.7; 3.2 ms/s |
| 250 | 7.9; 7.1; 3.5 ms/s | 7.4; 6.6; 3.1 ms/s |

So growth was already small, 13% without the compiler, and is now within the noise. At 250 workers, repair planning had 15% of the Java samples and the timer of `ReplicaReports` 9%. Both visited every worker each second.

## Manifests

A blob keeps its header on the heap after the first read, and `PackedManifest` reads the rest only when a file is accessed. Ranges in the manifest list would have changed the stored root, and helped only removals; this also spares planning the pruned manifests.
Removing one partition from a million files in 489 manifests, after a collection, fell from 8.0 to 2.4 ms of processor time (median of 41). The first access after a start still reads every manifest of the table.

## The simulation

A million connections take 2.3 GB of live heap. The module's tests may use 6 GB, and CI runs the first seed of the fence. The second restarts all workers, and exhausted 3 GB and 6 GB. It passed with 12 GB.
The query attempts at that size first failed in the model of execution, which let the error of an oversized backup scan escape instead of failing the scan. Three seeds passed after that fix.

## A narrow query's cost

One psql session sent 10,000 counts over one of four partitions, after as many for warming up. Both clusters ran `e7a30de8` with C1 code only, alternately on a quiet machine with 32 cores. Every answer was right.
The first run of 250 workers timed out while stopping, after its figures.

| ms | 32 workers | 250 workers | Growth of the median |
|---|---|---|--:|
| Processor time of all workers per query, less their idle time | 3.76, 3.77, 3.93 | 5.45, 5.72, 5.78 | 52% |
| That of the coordinator | 2.29, 2.12, 2.14 | 2.89, 2.80, 3.03 | 35% |
| Latency | 3.25, 2.95, 3.03 | 4.35, 4.15, 4.12 | 37% |
| An idle worker, per second | 10.6, 7.5, 7.3 | 7.5, 6.6, 6.9 | None |

**The aim of at most 50% is just missed.** No code on the query's path visits all workers. The subtracted idle time is 7 ms per query at 250 workers, and queries raise it, since a load above 0 and the query history cause broadcasts. That was not isolated.

`0e639403` was measured on four shared cores, in three consecutive batches of 2,000 queries per cluster. The 250 workers failed to start at once there, and were added in eight steps.

| Processor time per query, less idle time, ms | 32 workers | 250 workers | Growth of the median |
|---|---|---|--:|
| All workers | 4.54, 3.73, 3.82 | 7.05, 5.91, 3.02 | 55% |
| The 18 busiest | 4.50, 3.82, 3.93 | 5.82, 4.54, 3.89 | 16% |
| The coordinator | 2.30, 1.87, 2.07 | 2.51, 2.35, 2.20 | 14% |

The aim is again missed. Most of the growth is on workers that take no part in the query. Their share varies from -0.9 to 1.4 ms, so this method cannot resolve it.

The witnesses' load at high rates has [its own entry](fence-delegates.md).
