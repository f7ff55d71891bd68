# A token for the counters of work

**Problem.** `/metrics` needed no login. A role that may read only a view could run a statement, and read from
`nyala_received_starts_total` whether a partition with only hidden rows exists ([security-10](bugs/security-10-pruning-reveals-hidden-values.md)). Earlier, two other counters had each given a hidden salary
exactly. Any counter of work is such a channel, because pruning makes the work depend on hidden rows.

| Option | Verdict |
|---|---|
| Leave statements on views out of each counter | Tried for the scanned rows; the next tester used the cache's size. It cannot work for bytes received, heap use or processor time |
| Never prune below a view | Every statement on a view of a large table would scan all of it |
| Add noise to the counters | A reader repeats the statement and averages |
| Always require a token | Simple, but every existing scrape loses series, also in clusters that hide nothing |
| Log in with an SQL role | The monitoring system would hold a database password, and each scrape would hash it. Logins are refused while a worker is cut off, which is when metrics matter most |
| Derive the token from the cluster secret | No new file, but it could not be changed without the secret |
| **Require a token from a file once a view hides rows from a grantee** | Chosen |

`HiddenRows` decides from the worker's snapshot at each scrape. `MetricsAccess` lists the metrics that stay public, so a new metric is withheld
unless someone decides otherwise. The public ones are the state of nodes, metadata and files, on which the documented alerts rest, and the
durations of statements, which their clients know anyway. `nyala_queued_queries` is withheld, since a statement waits for permits only if it scans enough.

The cost of the choice: a `GRANT` can remove series from a dashboard that scrapes without the token. `nyala_metrics_withheld` says so.

The web page's overview showed each worker's query memory to every role, which is the same channel, and follows the same rule.

**What remains** is time. A lookup that prunes every file is faster than one that reads a file of hidden rows. The two runs give the reader
the same rows, and can be made equally slow only by never pruning. The load in `system.nodes` is a smoothed processor time, and shows no more.
