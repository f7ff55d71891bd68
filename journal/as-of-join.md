# The as-of join

**Problem.** `LATERAL (SELECT ... WHERE r.device = s.device AND r.at <= s.at ORDER BY r.at DESC LIMIT 1)` became a domain
join with a window. For 10,000 shipments and 2.4 million readings of 200 devices, that is 60 million pairs, and it ran out of
memory. `ASOF JOIN` did not exist.

| Design | For | Against |
|---|---|---|
| Sort the union of both inputs, and carry the last right row forward | Spills and handles skew through the window operator | Shuffles and sorts both inputs, even if one is tiny |
| **A kind of hash join, whose chains are sorted** | A small right input is broadcast and the left one streams. Reuses distribution, partitioned spilling and runtime filters | Builds all of a large right input |

The second was built. `AsofIndex` sorts the build rows by the head of their chain and then nearest first, and a probe is a
binary search without branches. Types whose leading sort word is not exact compare boxed values among the rows that tie.

**One key that exceeds memory.** The hash join then loads the build side in blocks, and the nearest row may be in any of them.
Keeping the best distance per probe row would need a second pass. Instead the partition is first sorted nearest first, over
all keys: the first block with a match has the best one, and the existing flags of matched rows suffice.

**Few left rows and many right rows** is the common case, and the one that the design is bad at. `ReduceAsofInputs` solves it
with the same operator, mirrored: each right row finds the nearest left value on its other side, which names an interval, and a
rank filter keeps one row per interval where the rows are scanned. Of 20 million readings, 271,000 then reach the join with
10,000 trips.

That needed a better rank filter. Rows that arrive oldest first each beat the best so far, so all passed. It now buffers up to
8 MiB and tests the buffer again: for the latest row of 2,000 devices, 12,000 of 20 million rows pass.

**What could go wrong silently.** Any filter that reaches the right input changes which row is nearest, unless it is on an
equality key. Runtime filters, `ReduceProbeSides` and key queries all ask `Join.canFilterRightBy`. The constructor of `Join`
rejects an `ASOF` kind without its key, so a rule that rebuilds joins cannot drop the inequality.

A condition on both inputs is tested on the nearest row only. That is right for a second bound on the same column, as in "within
the last hour", and wrong otherwise, so other subqueries keep the domain join, and `ASOF JOIN` refuses such conditions.
