# runtime-13: a spilled RANGE window did not finish, and a shuffle stalled for 34 s

**Found by** model testers of query answers and of the query runtime.

**Causes and fixes.**

- The bound of a RANGE frame was found by a binary search over the whole partition, for every row. On spilled pages, each step of
  the search read a page from disk. The search now starts at the previous row's bound and doubles its step.
- A worker remembered few ended attempts. A late frame of a forgotten one was buffered as an early frame of a new attempt, and its
  sender waited for credit. The ids of the last 100,000 ended attempts are now kept.

**Tests.** `OverloadTest` and `RemoteStreamTest`.

**Cost.** The set of ids on each worker; its size was not measured.
