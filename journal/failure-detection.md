# Failure detection

## Problem

A dead worker should be marked everywhere within 5 s, and a pause or a partition of the health service must mark nobody.

## Decisions

- **Timeouts.** Heartbeats come every second. After 2.5 s of silence three peers probe for 2 s, and two failures confirm a
  death: 3.5 to 4.5 s after a freeze. A closed heartbeat connection starts the probes at once, and a refused connection needs
  no timeout, so a killed worker is found within a 100 ms tick.
- **Doubt.** If more than half of the workers are silent, a timeout proves nothing, because the service and a few workers
  may be the ones cut off. A closed port still counts. A longer timeout for this case was rejected: when the partition
  healed, the majority would read its own death and drop all connections.
- **Reachable by a peer.** A worker that peers can reach is published as alive, not left suspect. Otherwise a service that
  hears few workers would steer all work to those few.
- **Merging.** A later incarnation, death and draining are irreversible, so they are accepted from any source: the topic, a
  stored view or a peer's greeting. Suspicion and the slow flag come only from the service. With these two rules an empty
  restarted service changes no view.
- **Greetings instead of the handshake.** The handshake carries the incarnation, but a starting worker connects to peers for
  metadata before it can run fragments. So a worker announces itself with a greeting once it is ready.
- **Loads** are one byte per worker in name order, with three significant bits, and are sent only if one has changed.

## Evidence

`MembershipSimulationTest` runs the real classes. 100 seeds of each scenario passed.

| Rule disabled | Scenario | Result |
|---|---|---|
| Peer confirmation | One worker's heartbeats are lost | That worker is marked dead |
| Doubt | The service and 3 of 20 workers are cut off | Live workers are marked dead |
| Doubt and the own-pause rule | The service's machine is paused | Live workers are marked suspect |

A wrong guess: the first test of the own-pause rule paused only the process, and passed without the rule. The waiting
heartbeats cleared each suspicion inside the 20 ms in which changes are batched. The rule matters when the whole machine is
paused, so that no heartbeat is waiting. It is the third line of defence, behind doubt and confirmation.

At 1,000 simulated workers whose loads all change every second, a worker sends 48 B/s and receives 1,030 B/s, frame headers
included. With constant loads it receives only the answers to its pings.

With 250 real workers on one busy machine (docs/operations.md), the observer that was polled first saw a killed worker as dead
after 0.3 s, a frozen one after 4.0 s, and 50 frozen ones after 4.5 s. Only the 102 injected deaths were published.
