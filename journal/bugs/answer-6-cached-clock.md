# answer-6: both caches kept `TRY_CAST('now' AS timestamp)`

**Found by** a model tester of answers.

**Cause.** The caches recognized casts from text and calls on JSON as readers of the clock, but `TRY_CAST` is another call.

**Fix.** Every call that makes a date or a time from text, or from nothing, counts as reading the clock unless its declaration
says `markClockIndependent`. `date_trunc`, `timezone`, `to_date`, `to_timestamp`, `make_timestamptz` and the accessors of nested
values say so.

**Test.** `RepeatedEvaluationTest.textThatNamesTheCurrentTimeIsNotCached`, which failed before the fix.

**Cost.** Plans with other functions over values that hold both text and times are no longer cached.
