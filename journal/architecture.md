# A symmetric engine with soft state

**Problem.** 400 analysts send 60 queries a second to 250 nodes while loads and ALTERs go on. The figure that matters is
p99 latency with every answer right, also while nodes and services fail.

**Options.**

| Design | Why not, or why |
|---|---|
| One coordinator (Trino) | It is a bottleneck and a single point of failure. Trino 483 took 15 ms for `SELECT 1`, served 57 queries/s of an interactive mix on 16 cores, and reported a killed worker after 61 s and a frozen one after 70 s |
| Every worker coordinates, metadata fetched on demand | A cold table needs the catalog, so reads stop when it does |
| **Every worker coordinates and holds all metadata** | Neither service is on the read path, so the code that runs in an outage is the code that runs every day. The price is that metadata must be tiny per partition, and that each coordinator plans only one query in 4 s, so its code is cold |

Failed queries are retried whole. Repairing one midway needs durable shuffle data, which costs every query more than
a retry costs the rare failed one when queries take milliseconds.

## Transport

Prototypes, one coordinator on two cores and 250 loopback endpoints; runs differed by 30%, so read ratios.

| | Netty 4.2 epoll | gRPC unary | gRPC stream |
|---|---|---|---|
| Connect all, cold, ms | 200 | 1,270 | 1,250 |
| Rounds 2-21, p50 ms | 15 | 75 | 31 |
| Warm p50 / CPU ms | 4.1 / 5.1 | 10.3 / 12.3 | 7.3 / 8.4 |
| Coordinator RSS, MB | 187 | 417 | 414 |

Netty won, most of all when cold. Control messages are Protocol Buffers, and rows are raw column buffers.

## The floor of a fan-out

250 one-core virtual machines on a tunnelled network, plain sockets, a 4 KiB request and a 64-byte reply, 60 rounds/s:
16 peers take 4.4 ms at p50 and 18 ms at p99; 250 peers take 33 ms and 77 ms (37 ms and 115 ms in the first 20 s).
Messages, not rows, therefore bound most queries. That is why the scheduler charges for each node that it adds, and why a
node gets one start message and usually answers with one report (`scheduling.md`).

## No generated code and no Vector API

A worker runs each query for milliseconds, so generated code would never get hot. Filter and sum from memory, in
million rows/s: a branching loop 235, a branch-free loop 1,330, the Vector API 1,120. Before C2 has compiled them the
branch-free loop does 245-946 and the Vector API 7-16. The Vector API and ZGC also each disable AOT class linking.
Kernels are therefore precompiled, branch-free loops. Since release 0.7, scans [use the Vector API](simd-kernels.md) once it is compiled.

## Five physical types

Booleans, all integers, dates, timestamps and numerics of up to 18 digits share `long[]`, so each kernel exists once. A
batch of 4,096 rows stays in the cache, where the wider values cost little. Wider numerics drop their high words when
every value fits in 64 bits, so sums and products usually run the `long` loops. Unconstrained numerics (results of
division and `avg`) are `BigDecimal`, because PostgreSQL gives each such value its own scale and a fixed scale would
print other digits. These were reasoned choices; the alternatives were not built.
