# commit-12: FOR SYSTEM_TIME silently omitted commits

**Found by** model testers of histories and of the catalog. Under REPEATABLE READ, a time after the snapshot returned the snapshot.
After one commit from a clock that was a year ahead, `AS OF now()` omitted every later commit of every worker.

**Cause.** The lookup assumed that the snapshot knows every commit up to the time. The undo log stored the maximum of all commit times so far.

**Fix.** A REPEATABLE READ transaction refuses a time after its first query, with 22023. From feature level 3 the log stores each time as it
was sent. `CommitTimes` treats a time in the future as unknown, and places that commit between its neighbors. It fails with 55000 if the
answer depends on such a commit, or on two whose times contradict their order by more than a minute.

**What stays.** A clock that was off by less than a minute shifts its commits by that much once their time has passed. Nothing in the log
tells that from a commit that was delayed.

**Tests.** `CommitTimesTest`, and `UndoTest.repeatableReadRefusesATimeAfterItsSnapshot`, which failed before the fix. The unit test uses the
new signature, so it was not run on the old code. `system_time_omits_commits_under_repeatable_read.py` and `future_clock_poisons_commit_times.py` pass.

**Cost.** The lookup reads all retained commit times, at most a million, instead of only the later ones; not timed. On a busy cluster whose
clocks differ by more than a commit's latency, `AS OF now()` can fail.
