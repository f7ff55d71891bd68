# commit-52: a request that a partition delayed was committed after its client had gone

**Found by** a model developer, from the remainder of [commit-34](commit-34-commit-after-disconnect.md). A relay held a client's `TRUNCATE` or `COMMIT` and its close.
The client wrote through another connection, and the relay then delivered both. In 11 of 20 tries the `TRUNCATE` erased the later row, or a `GRANT` undid the later `REVOKE`.
That included all 10 in which the client had sent Terminate, as libpq does.

**Cause.** The worker probed its client before a commit only after a pause of its own. Otherwise the commit raced with the reader, which reads nothing behind Terminate.

**Fix, for a close that arrives with the request.** A delayed request follows a silence on its connection. After a silence of 1 s, the next commit sends a probe, waits
20 ms and sends another, and fails if that write fails or the input has ended. That alone left all 10 cases with Terminate, because the relay absorbed both probes. After
Terminate, as after a pause, it therefore probes for another 0.5 s. The script then had no late commit in 20 tries.

**Fix, for a close that arrives later.** A commit could still wait for up to 13 s after that probe, for a catalog election, a paused worker or a delayed message, and longer in the queue of bulk commits.
A request that was delayed by under 1 s had no probe at all. Both are covered by one rule: a write that was logged while the client was still connected is not one of its later writes.

Each commit states the objects that it changes, and a time at which its client was connected, on the leader's clock (`CommitClients`). The leader remembers when it last logged a write of each object (`RecentWrites`).
If another session's conflicting write is later, or the leader is newer than that time, it refuses the commit, atomically with the order of the log. The worker then probes its client, and sends the same commit with the time of that probe.
A refusal is not logged and aborts no write, so no statement is executed again, no client that waits gets an error, and no format changes. A leader of 6e1d1183 ignores the field.

| Option | Why not, or why |
|---|---|
| A destructive change verifies what its statement saw | A delayed statement takes its snapshot after the later write. `GRANT`, then `REVOKE`, also restores the value that a delayed `GRANT` saw. A `DROP TABLE` would never succeed under a continuous load |
| A short deadline after each probe | It leaves that interval open for every commit, and probes every slow one |
| **The leader compares the time of the last conflicting write** | Chosen. It costs nothing without such a write |

Two leases trade exactness for progress. Under continuous writes every probe is overtaken, so the second covers 100 ms, and each later one twice as much. A client that closes within that time, and writes, sends the
same bytes as a client that waits beside one more loader, whose `TRUNCATE` must succeed. A commit that only writes rows gets 1 s, so that short loads beside a `DELETE` do not wait 20 ms each. It removes only
files of its own snapshot. A model tester showed that this was not enough (commit-192): a `DELETE` that arrived late, with its close, took its snapshot after the later write. A commit that removes rows
now has the lease only if a read of 1 ms finds nothing behind its request. A probe instead would keep the locks of each contended `UPDATE` for 20 ms more.

**What stays.** The close may never arrive. No fix covers every client. Take a client behind a relay, such as a load balancer, and two runs:

1. The client sends `TRUNCATE`. The network delays it, and loses the close. The client connects again, and its `INSERT` is acknowledged. Then the `TRUNCATE` arrives.
2. The client is idle. Another client of the same role makes that `INSERT`. The first then sends `TRUNCATE`, and waits for the answer.

Every node receives the same bytes at the same times in both. The relay acknowledges any probe, and after authentication the protocol has no message that a client must answer outside `COPY`.
The second run must truncate, so the first does. PostgreSQL behaves alike. Only the client can tell the runs apart, which is what a label does.

**Without a relay**, the client's own kernel acknowledges a probe, so the worker could wait for that. No such check closes the gap either. Let it send any probes, and wait for their acknowledgements:

1. The client sends `TRUNCATE`, and its kernel acknowledges the last probe. The client then gives up, and the network loses the close. The client's `INSERT` through another worker is acknowledged before the first worker's commit enters the log.
2. The client waits for its answer. Another client of the same role makes that `INSERT` at the same moment.

Again every node receives the same bytes at the same times. A client that abandons a connection without closing it gives the first run for a delay of any length, since its kernel acknowledges every probe.

The check would still help: for a client that closes a direct connection, it would bound the delay by its own timeout plus the commit's. It was built later; see the last section.
In a trial on loopback, with `ioctl(TIOCOUTQ)` from Python, the probe after 1.1 s of silence was acknowledged within 0.2 ms in 10 of 10 samples, so its cost on Linux is about one round trip.

| Option | Why not |
|---|---|
| Wait for the TCP acknowledgement of every probe | It only bounds the delay, and only on direct connections, so every client still needs a label. Java's sockets do not expose it: it needs a native call on the socket's private descriptor, or a scan of `/proc/net/tcp` per commit. It also needs a timeout, which would fail the commit of a pipelining client whose receive window is full |
| Short TCP keepalives | The same relay answers them, and they would end idle sessions in every short partition |
| Refuse a request after a silence | An idle client is silent too |

**Tests.** `WireChannelTest`, whose three cases fail without the probe; `clientThatWaitsForResultsAfterTerminateIsOnlyProbed` also fails without the longer one alone.
`OvertakenCommitSimulationTest` delays a commit on its way to the catalog, also across an election, and `LostConnectionTest` a request in a short pause. The latter also has the open case, marked as expected to fail, and shows that a label covers it. That second test fails if `TRUNCATE` records no label.

**Cost.** 20 ms and two `ParameterStatus` messages for the first commit of a connection after it has sent nothing for 1 s, and 0.5 s more if Terminate follows it at once.
The same for a commit that is overtaken: once, or twice for a `TRUNCATE` or `DROP PARTITION` of a table under continuous load.

## The acknowledgement of a probe

A write that waited for a lock while its client was cut off still committed after that client's later write: the catalog refused it, but its probe met silence, and passed.
The probe of an overtaken commit now waits until the client's machine has acknowledged it. `TcpSocketTable` reads that from `/proc/net/tcp`, which needs no access to the socket's descriptor.
That read takes milliseconds, so the probes before a commit do not make it. They can still find a close, but no longer count as proof that the client is connected. They also run for every request that is 1 s old, which covers pauses of the worker below 3 s.

This closes the case of a direct connection, up to the windows above. A relay acknowledges every probe, so the two runs above stay indistinguishable, and the known issue stays for relays.

**Tests.** `WireChannelTest`: `onlyAnAcknowledgedProbeShowsThatTheClientIsConnected` and `requestThatHasRunForLongIsVerifiedAgain`, whose assertions failed before, and `silenceIsNoAnswer`.
No test in the repository drops packets. A script that does so in a network namespace lost the later row on release 0.5, and keeps it now.

**Cost.** An overtaken commit waits one round trip to its client, with that machine's delay of acknowledgements, and fails if the client is unreachable until the commit's timeout. A statement of over 1 s pays 20 ms at its commit.
