# security-1220: the order of rows revealed the bounds of hidden rows

**Found by** a model tester of the fix of [security-712](security-712-run-time-reveals-bounds.md). Release 0.5 has it too.

**Symptom.** A role under a policy bisected a hidden salary in 20 transactions, each of which inserted a guess and read a `LIMIT` below an `ORDER BY ... LIMIT`. A view's reader got tied rows in the order of the files' hidden maxima.

**Cause.** `PruneTopFiles` had the files of a scan sorted by their bounds for any top-N above it, also across a barrier.

**Fix.** `RestrictHiddenScans` turns that order off for each table below a barrier whose scans read hidden rows. That includes the view's own `ORDER BY ... LIMIT`, whose ties would show the same.

**Cost.** Such a view's own top-N no longer reads its most promising files first. Not timed.

**Test.** `SecurityBarrierTest.filesAreNotOrderedByTheBoundsOfHiddenRows`, which failed before the fix.
