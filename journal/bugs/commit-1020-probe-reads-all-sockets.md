# commit-1020: on a busy machine, the probe of a commit took seconds

**Found by** CI, in `PowerLossTest`. The fix of [commit-52](commit-52-close-hidden-by-partition.md) had caused it. No release has it.

**Symptom.** After a restart of all nodes, four writes took 16 to 17 s. In local runs the slowest were always the inserts and upserts of one table with a primary key, which commit in turn.

**Cause.** A commit that has waited for a lock is overtaken, and probes its client while it holds that lock. Each poll of the probe read `/proc/self/net/tcp6` and `tcp`.
That costs time for every socket of the machine, and blocks a carrier of the virtual threads. With about 3,000 sockets and three busy cores, probes took 0.2 to 3.9 s.

**Fix.** `SocketDiagnostics` asks the kernel for the one socket, through `sock_diag`. In the same test the median of 84 probes was 52 ms, and the longest 104 ms.
The tables remain for a system without that interface. A socket that a reading lacks now counts as closed only after three readings, since one can skip a socket.

| Slowest write of `PowerLossTest`, s; one run each, on a shared machine | 0.5, with fewer clients | Before | After |
|---|--:|--:|--:|
| Four cores | 11.1 | 13.8 | 11.9 |
| Three cores | | 26.6 | 17.2 |
| Two cores | 20.8 | 16.4 and 26.6 | |

A write that the next outage ended counts with its time until then.

**What stays.** The test fails on a machine that is slow enough, as it does on 0.5. In the run on three cores, the first writes after a restart waited 3 s for the catalog's election and 4.5 s for the first execution in new JVMs.
Six of them then shared one key lock, and each upsert held it for 3 to 4 s, in which it ran its queries beside all others. Test clusters have neither the warm-up nor the AOT cache.

**Test.** `SocketDiagnosticsTest` compares both sources. No test bounds the time of a probe. `PowerLossTest` is unchanged.

**Cost.** Four system calls per poll.
