# answer-18: a select item that is also a window key was evaluated twice

**Found by** a model tester of the fixes to answers. `SELECT generate_series(1, 2), rank() OVER (ORDER BY generate_series(1, 2))` returned four rows, and
a `random()` item did not follow the window's order.

**Cause.** The key was planned below the window, and the item again above it.

**Fix.** The window keeps a column for each volatile or set-returning key, which every identically written expression above it reads, as in PostgreSQL.

**Test.** `select/set_returning_items.slt`, whose three cases failed before the fix.

**Cost.** None known.
