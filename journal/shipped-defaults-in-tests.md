# Tests with the shipped defaults

**Problem.** `LocalCluster` turned the query history, the audit log and automatic rollups off, so nearly no test ran what users run. An intermittent known bug turned any error into a skip, and so did a missing program.

**What failed with the defaults on.** Of 1,833 cluster tests, 13 failed in a first run on a loaded machine.

| Failures | Cause | Change |
|---|---|---|
| `WitnessRemovalTest` | A bug of the product, [operations-870](bugs/operations-870-audit-record-blocks-removal.md) | Fixed. We had guessed that the isolated workers held the only replicas of a log file, and had nearly adapted the test |
| Five cases of `StatementLimitsTest`, one of `RollingRestartTest` | Other changes that were half done | None here |
| Six that count files or bytes | The logs add a file every 20 s | See below |

An exact count of files passes as long as a test ends before the first load of the logs, so the run could not show all such tests. We read every test that counts, and ran the fault tests
once more with a load every 4 s. That showed one more count, and a real gap in the charging of queued statements.

| Option for a test that counts | Verdict |
|---|---|
| Turn the logs off | Only where the count is of bytes or cannot tell tables apart: `WITHOUT_SYSTEM_LOGS` |
| **Count only users' files** | Chosen for the fault tests. `Replicas.isUserFile` reads the footer, since the worker may be stopped |

**Fixtures.** 41c27de6 wrote five archives. The new suite `definitions` has what `objects` lacks: functions that call each other, policies that call them, an unpopulated materialized view,
a dropped table with a policy, and external tables and schemas. An archive cannot hold an external table's absolute location, so the test reads the recorded files and then moves the Parquet table.

**`DividedFileFaultTest`** imports a file of eight row groups, and asserts that it is scanned in several parts, without a disabled optimizer rule.

**`SeveralDisksTest`** made its large upload by repeating one Parquet file, which [lake-825](bugs/lake-825-copy-of-concatenated-parquet-drops-rows.md) now refuses. It uploads one file of that size, and checks all of its rows.

**Review.** A model tester that wrote none of these changes read them, except that of `SeveralDisksTest`. It found them as strict as before, but for one login of `SingleSignOnTest`, which now checks the reason in the audit log.
It noted that no fault test checks the replicas of the logs themselves.
