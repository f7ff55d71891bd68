# commit-34: a paused worker committed for a client that had long disconnected

**Found by** a model tester with a history checker. A client sent `COMMIT` or `TRUNCATE` to a stopped worker, closed its connection after 2 s, and wrote
through another worker 20 s later. When the first worker resumed, the `TRUNCATE` erased the later row, and a `GRANT` undid a later `REVOKE`.

**Cause.** The deadline of [commit-7](commit-7-late-commit.md) starts when the worker begins the commit. The request had waited in the socket, and the
worker takes up to 200 ms to notice a close behind it, which is longer than a commit.

**Fix.** `PauseCounter` counts pauses of over 3 s. The first commit of a connection after one sends a probe, waits 0.5 s and sends another, which fails
if the client has closed its socket. Refusing every such commit would fail clients that have only waited, and probing before every commit would cost a round trip.

**What it does not cover.** A request that the network delays is [commit-52](commit-52-close-hidden-by-partition.md). So is a pause that begins between
the probe and the start of the deadline. The documents had advised waiting for the commit's timeout after a lost connection; they now advise a label.

**Test.** `ModificationFaultTest.aPausedWorkerCommitsOnlyForClientsThatAreStillConnected` fails without the probe. The tester's script passes.

**Cost.** 0.5 s for one commit of each connection after a pause, and a timer that wakes once a second.
