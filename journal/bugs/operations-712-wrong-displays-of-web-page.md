# operations-712: seven wrong or stale displays of the web page

**Found by** a model tester of the web page, in Chromium.

**Symptom.** A system log's link led nowhere. Replication showed old figures as current. A new record needed a reload. The header kept the previous user. Withheld figures were zeros. Sorting just after typing erased the search. A profile warned of missing figures on a healthy cluster.

**Cause.** Each page assumed the common case: a user's table, a final answer, a successful request, a sent counter, or a link drawn after the last key.

**Fix.** A system log has no link, the figures of Replication have their time, a missing record is polled, the header is cleared at logout and filled again, withheld figures are dashes, and typing updates the links.

**The seventh display.** The warning of missing figures did not show in 16 joins on four workers, read a second after each ended. A node's last report can arrive after the statement has finished, and the coordinator then updates the profile.
The page stopped polling at the first finished state, so it kept the warning. It now polls while figures are missing. After a backup scan the warning is true, and stays.

**Test.** Six cases of `web-page.test.js`, in Chromium.

**Cost.** None.
