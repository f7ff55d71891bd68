# The catalog under many imports

**Problem.** On 250 one-core machines, 64 imports right after the start timed out in handshakes, the catalog changed its leader four
times in 10 s, and one import ended with 40003 ([fleet-runs.md](fleet-runs.md)). The loader starts with the largest tables, so all 64 were bulk commits.

All figures here are from single runs on a shared machine at a load average of 50 to 200. The fleet was not run again.

## Bulk commits

Reproduction: 4 workers, three catalog replicas pinned to one core, TLS, and 64 transactions of 5,000 imported files that commit at once.

| | Succeeded | 40003 | Leader changes | Last outcome after |
|---|---|---|---|---|
| Before | 16 | 48 | 1 | 13 s |
| With the queue and the heartbeats | 64 | 0 | 0 | 19 s |

Without the barrier before `COMMIT`, and with 2,000 files, nothing failed, so the commits are the cause and not the imports' own work.

- **No queue.** The leader decoded and staged all commits at once, on a thread each. Their deadline of 12 s ran meanwhile, and a new leader
  got all of them again. Refusing the excess would make each worker send megabytes every 100 ms, and queueing the payloads would
  fill the heap and leave outcomes unknown. So a worker asks for admission with the commit's id and size. The leader answers within
  a second, and each "queued" moves the deadline, so an outage still ends the wait in time.
- **No heartbeat during an append.** Ratis's default appender has one request in flight. A transfer, a handshake on the bulk lane or
  an fsync of over 1 s at both followers made the leader step down. `RaftLink` now sends empty appends on the control lane meanwhile.
  A longer election timeout would have slowed every failover. This was not measured alone; `CommitTest` stalls the bulk lane for 3 s.

Not tested: a catalog does not touch its heap at start as a worker does, so on virtual machines its collections may be slow too.

## Handshakes

Control and data connections are opened at start, but bulk connections on first use. A coordinator's first import opened 250 at once.
They share one thread for TLS, and the time in that queue counted as the peer's silence. In a cold JVM on one core, 250 handshakes took
5.0 s beside 3 busy threads and 7.1 s beside 8, which is at the timeout; none failed there. At most 16 bulk handshakes now run at once, and
a connection's timeout starts with its own. The same 250 then took 6.5 and 11.8 s in all.

The peer can be the slow end too. An import repeats a request whose handshake failed, up to four times, while the peer's control connection stays open.

## A deadlock in the step-down

With the leader frozen again and again, 5 of 50 failovers took 4.8 to 6.1 s. All five stack dumps of the resumed leader were alike. Ratis steps
down under the server's lock, and waits there up to 5 s for its appenders. An appender that has just received a higher term waits for the
same lock. `RaftLink` now hands that term to the leader itself, which needs no lock. Then 120 failovers took 0.8 to 2.7 s, with a median of 1.3 s.
