# answer-28: an infinite `RANGE` offset gave an infinite key the wrong frame

**Found by** a model tester of answers, who saw it once. The row with `Infinity` had an empty frame under `'infinity' PRECEDING`.

**Cause.** The bound was infinity minus infinity, which is NaN and sorts last.

**Fix.** Such a bound admits every number, as in PostgreSQL.

**Two related differences stay,** and are in `docs/differences.md`. For the keys 2020-03-29 21:00 and 03-30 02:00, the bound `1 month PRECEDING` moves backward,
and PostgreSQL 15 keeps the earlier row's start; our counts equal those of a subquery with `BETWEEN`, in both systems. PostgreSQL also ignores the days of an offset on `time`.

**Test.** `aggregate/windows.slt`, whose case failed before the fix.

**Cost.** None known.
