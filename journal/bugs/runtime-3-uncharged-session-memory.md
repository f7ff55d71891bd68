# runtime-3: open cursors and long values filled the heap outside the budget

**Found by** a model tester of load.

**Symptom.** 420 open cursors with `IN` lists of 10,000 ids filled a heap of 384 MiB. Twelve sessions with values of 10 to 30 MB
failed with "Java heap space" on heaps of 256 MiB.

**Causes.**

1. A portal kept its syntax tree and its parameters, and no quota counted portals.
2. A session that sends a spooled value holds it about four times, and an idle cursor kept its last batch.

**Fix.** A query's portal drops its tree and parameters once it has run. What portals retain counts toward the quota of the sessions,
beyond which a further named portal is refused with 53200. Before it sends a result with a batch above 1/32 of the pool, a session
waits for the new quota `senders`. Smaller batches are not charged, so clients that stop reading ordinary results delay nobody.

A cursor no longer keeps a batch that it has returned. The first attempt missed that the iterator of a mapped stream keeps its last
element too, and the script still failed with 4 of 427 statements.

The temporary copies that functions and operators make of single values remain uncharged, as `docs/memory.md` says. In seven runs of
a test written for them, and in the three runs below, they failed no statement with "Java heap space". That test was not kept. They are [runtime-33](runtime-33-uncharged-copies.md).

**Tests.** `StatementLimitsTest.openCursorsRetainOnlyTheirRows` and `sessionsThatFetchLongValuesAtOnceTakeTurns` failed on 6b86ebf8
with "Java heap space". `aSecondCursorBeyondTheQuotaOfTheSessionsIsRefused` covers the refusal of portals, and fails with that check taken out.

**Original scripts.** `open_cursors_fill_heap.py` exits with 0. `long_values_fill_heap.py` exits with 0 in three of three runs.

**Cost.** Sessions that fetch very long values take turns, and one that stops reading makes the others wait for up to 5 minutes.
