# operations-712: seven wrong or stale displays of the web page

**Found by** a model tester of the web page, in Chromium.

**Symptom.** A system log's link led nowhere. Replication showed old figures as current. A new record needed a reload. The header kept the previous user. Withheld figures were zeros. Sorting just after typing erased the search. A profile warned of missing figures on a healthy cluster.

**Cause.** Each page assumed the common case: a user's table, a final answer, a successful request, a sent counter, or a link drawn after the last key.

**Fix.** A system log has no link, the figures of Replication have their time, a missing record is polled, the header is cleared at logout and filled again, withheld figures are dashes, and typing updates the links.

**Not changed.** The warning of missing figures did not show in 16 joins on four workers, read a second after each ended. By the code it appears with all nodes drawn after a backup scan, where it is true, or if the page is opened before a node's last report arrives.

**Test.** Five cases of `web-page.test.js`, in Chromium.

**Cost.** None.
