# commit-19: a failed SAVEPOINT made a driver discard successful INSERTs

**Found by** a model tester of clients. With pgjdbc's `autosave=always`, a statement timeout on `SELECT 1` lost the 999 rows of the
batch before it, and `COMMIT` succeeded.

**Cause.** `SAVEPOINT` wrote the buffered rows of earlier INSERTs before it added the savepoint. If that failed, the driver's
`ROLLBACK TO` found the previous savepoint of that name.

**Fix.** `SAVEPOINT` no longer fails for that. Rows that it could not write stay buffered, the savepoint keeps a copy of the buffers, and
the next write or the commit reports a lasting error. Never writing at a savepoint was the alternative, but a driver that releases no
savepoint would then keep every row in memory.

**Test.** `DefinitionConflictTest.savepointKeepsTheRowsThatItCannotWriteYet` failed before the fix.
`autosave_discards_acknowledged_inserts.py` passes in both variants.

**Cost.** None known.
