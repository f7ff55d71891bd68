# operations-16: the web page showed false timelines and states, and could lose its login form

**Found by** a model tester that used the page in Chromium.

| Symptom | Cause | Fix |
|---|---|---|
| The node with the most work had the shortest bar | A bar began at the start of its last task | It begins with the execution |
| A running or cancelled statement had bars that ended before they began | The setup time was added to an end of 0 | 0 stays 0, so the bar reaches the last sample |
| Without the health service and the login's worker, only "connection refused" showed | No view marked that worker dead | A closed port ends the login |
| "Every file has three live replicas" stayed for 29 s | The tab refreshes every 30 s | The banner gives its time |
| A cancelled row under the pointer became "unknown" | It had left the filter | The page asks for the running rows that it keeps |
| A new statement was absent from a full list | The list was cut at 200 rows | Running rows are never cut |
| A stopped catalog replica had no name | Only its answer had the name | The last name is kept, or else its address is shown |
| A table with up to 100 partitions showed no count | | It is one of the figures |
| Loads were 0 without the health service | | They are omitted |
| A focused Cancel button lost the focus when rows moved | It was disabled for a moment | It stays enabled unless the pointer is over the list |

**Tests.** `WebOutageTest.showsTrueTimelinesAndStatesAndEndsALoginWithoutTheHealthService`, and three cases of the browser test.

**Original script.** There is none. All four tests failed without the fix.

**Cost.** One optional field in `PageRequest`.
