# load-23: displaced sources of an aborted MOVE were stored once per worker

**Found by** a model tester of the loading fixes.

**Symptom.** A source whose path had been given other content stayed staged. During a rolling restart each worker returned its
replica, and the next `MOVE` stored it: 30 rows for 10.

**Cause.** The directory looked like that of an unfinished write at the next start.

**Fix.** It is renamed to `kept-WRITE`, which is never read. A directory that an earlier release left behind still returns its
sources once.

**Test.** `MovedSourcesFaultTest.checkRestartWithDisplacedSource`. With only the renaming taken out, the table gains the displaced row.
The original script passes.

**Cost.** None.
