# Following the deployment guide

## The problem

The guide had been written from the code, and tested only on loopback. We followed it word for word from the release archive,
with TLS, on nine one-core virtual machines: three catalog replicas (one beside the health service), five workers and a client.
The machines did not run systemd, so the unit was only checked with `systemd-analyze verify`, and the daemons ran as the user
`nyala` under `setpriv`.

## What worked

Four workers served 13 to 15 s after all nodes were started together. Two pgbench clients on each of them then ran checked reads and
single-row inserts, about 3 transactions a second per worker, through a restart of every node in turn, the addition of a worker,
and the removal of another.

| | |
|---|---|
| Failed statements, other than 57P01 and refused connections on the stopping worker | 0, beside 1,849 read and 605 write transactions |
| Rows present afterwards | 605 of 605 |
| Slowest read and write transaction | 0.54 s, and 1.18 s when the catalog leader stopped |
| A worker: SIGTERM to exit, and start to `/health` 200 | 0.7 s, and 8 to 12 s |
| `bin/aot-cache` | 56 to 81 s, where the guide said 30 |

A backup was restored onto three emptied catalog replicas, and the cluster was stopped and started whole, without a lost row.

## What did not

| Observation | Change |
|---|---|
| A worker with another host's certificate, or with a key of another certificate, answered `/health` with 200 and became a witness. Only the side that connects verifies, so its own connections worked, and only its peers logged anything | The node verifies its files at start |
| A restarted catalog replica answered 200 at metadata version 9 while the cluster was past 397, because it applies its log after it starts | The guide says to wait for the version too. A 503 until then would need the leader's version, which a replica without a leader cannot know |
| `nyala sql` connected with `PGSSLMODE=verify-full` and a wrong root certificate, because it read only `PGPASSWORD` | It reads the TLS variables |
| Data directories, with the password verifiers, were readable by all users | Mode 700 |
| A backup restored as root left a replica that could not start | The docs name the user |
| On a 125 GB machine, `MaxRAMPercentage=60` turned compressed references off although `ErgoHeapSizeLimit` capped the heap at 30 GB, so the JVM refused the AOT cache. The launcher passes `-Xmx` and was not affected | `-XX:+UseCompressedOops` |

## How to verify a certificate at start

| Option | Why not, or why |
|---|---|
| Compare the names, dates, key and chain in our own code | Repeats the TLS library's rules, such as wildcards, and can disagree with them |
| Connect to the node's own advertised address | Fails behind NAT without hairpinning, and needs the port open first |
| **A handshake in memory between the node's own client and server contexts** | Runs exactly the check that a peer runs. It requires that a node trusts its own authority, which every cluster with one `authority.pem` does |

Only the last was built.

## The web page of 200 workers

The browser test of 250 workers uses mocked data, so the page was also opened in Chromium on 110 and on 200 real workers with TLS,
four of them killed or frozen. On 14 shared cores, its requests to the larger cluster took 14 to 165 ms, and 1.5 s once, right after the faults.

| Finding | Change |
|---|---|
| The latency of a single statement was a dot of 2 pixels | Isolated points are larger |
| Without a visible scroll bar, the list of workers seemed to end after 17 | Its title has the count |
| On 2 cores, the browser test found 225,000 scanned rows of 300,000. The result had not waited for a worker, probably because of a backup scan | The page says how many nodes' figures are missing. Waiting for them, as `EXPLAIN ANALYZE` does, would undo the backup scan's gain |

Starting all 200 at once at `nice 15` on those cores failed, at a load average of 480. Adding 40 at a time worked.
