# runtime-21: a long garbage collection got a worker declared dead

**Found by** earlier measurements: [failure-detection.md](../failure-detection.md) and [memory-budget.md](../memory-budget.md).

**Symptom.** A worker that was silent for 3.5 to 4.5 s was declared dead. Its queries were retried, and it rejoined under a new
incarnation. Young collections that copied 300 MB into new pages of a virtual machine had taken 3.6 s, and a full collection takes about
2.2 s per GB and thread.

**Cause.** A collection stops every Java thread, so from outside it is a freeze. The threshold was the same for an idle worker, which
cannot have such a pause, and for one with gigabytes of live objects.

| Option | Why not |
|---|---|
| A higher threshold for all | It delays the detection of every freeze |
| Touching the whole heap at start | It takes that memory for good, and does not shorten a full collection |
| ZGC | Its workers were the slowest twice as often, and it stalled allocations under load |
| Heartbeats from a native thread or a second process | They would tell a collection from a freeze exactly, but need native code or a second daemon, each with the cluster's secret and TLS |
| **The worker announces how long it may pause** | Chosen |

**Fix.** Each heartbeat carries an estimate from the worker's memory pool: 12 s per GiB that queries hold or are about to, or
2.2 s per GiB of the whole pool if that is more. Until the worker has been silent for longer than that, and at most 30 s, timeouts of probes
prove no death. It still becomes suspect after 2.5 s, so new work avoids it, and a closed port still proves a death at once. Below
about 300 MB of query state nothing changes.

**Tests.** `CollectionPauseTest` stops a worker that holds 900 MB for 6 s. Without the estimate, its incarnation rose.
`MembershipSimulationTest.announcedPauseDelaysOnlyADeathBySilence` covers a pause of 12.4 s, a kill, a freeze and the limit.
A real full collection was forced once per build, with `jcmd GC.run` on a worker with 2.1 GB of join state whose collector threads shared one
processor with seven busy loops. At `6b86ebf8` it took 8.9 s and the worker was declared dead. With the fix it took 9.4 s, and the worker kept its incarnation.

**Cost.** A worker that freezes while it holds large state is declared dead after up to 34 s instead of 5 s, and keeps its
locks that much longer. Queries do not wait for that: they leave it after 7 s of silence, as they do without the health service. A pause
beyond those 7 s therefore still costs the running attempts. The heartbeat has a new field, which an earlier health service ignores.
The rates are measurements, not bounds: a host that is slower still can exceed them.
