# Two leads about commits

A model developer reproduced both at 09e00c83, on separate processes. Neither breaks a promise, and no code changed.

## Two silent targets without the health service

With six workers, the health service was killed and two workers were frozen. 24 sessions of one coordinator then each inserted a row a second for 100 s.
Two statements failed with 08006, after 7.3 s. Both had started at the moment of the fault. The other 2,090 were acknowledged, and the tables had exactly their rows. A single session had no failure in 818 statements.

`FileReplicator.isPartitioned` ends a write whose first two targets are both silent, since that is also what a cut-off coordinator sees. Later files avoid those targets.
P5 lets writes be refused while the health service is down, and P4 asks for an error within 15 s. A further round of copies would [take a cut-off coordinator past that](write-deadline.md). The fault model now names the case.

## A client that closes only its output

The client sent three `INSERT`s, shut down its output and read the results, three times in each setting.

| Server | Without Terminate | With Terminate |
|---|---|---|
| Nyala, and release 0.5 | 08006 and no row | Three rows |
| PostgreSQL 15 | Three rows | Three rows |
| PostgreSQL 15 with `client_connection_check_interval = 100`, after `pg_sleep(0.5)` | No row | No row |

A worker receives the same FIN from a client that has closed its socket, whose write [must not follow later ones](../docs/clients.md#writes-after-a-disconnect). So the end of the input is a disconnect, as it is for PostgreSQL once that checks for one.
The error is true: nothing was written. `ProtocolTest.requestsBeforeTerminateComplete` and `aDisconnectCancelsAStatementThatTheSessionReadItself` cover both cases, and the manual now says to send Terminate first.
