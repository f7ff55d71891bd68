# operations-41: the web page showed too few rows without saying that figures were missing

**Found by** `WebOutageTest.showsExactRowCountsOrSaysThatFiguresAreMissing`, in one run of CI on a loaded machine. Twelve earlier runs had passed.

**Symptom.** A scan of 300,000 rows on four workers showed 225,000, and no warning. The result was right.

**Cause.** The page took a worker's figures for final once all its fragments had an end. The code has two ways in which such figures are too low. Which one
that run took is not known.

- A scan that a backup scan replaces ends early, and may still report.
- A sample read a fragment's counts before its end time, so it could combine early counts with an end.

**Fix.** A worker with a backup scan counts as unreported, and the end time is read first.

**Test.** The one above. It cannot force either schedule.

**A defect of the test.** It failed once more after the fix, again with 225,000, in a run of CI at a load average above 100. A loop that printed the figures of 40 such queries showed that count once,
with two attempts and six cached files of 12,500 rows: the second attempt had taken their aggregates from the query cache, where the first had stored them. The count was true, and this
probably explains the first failure too. The test now expects exactly the rows of the files that were not cached.

**Cost.** The warning also shows if the worker's own scan won, and its figures are complete.
