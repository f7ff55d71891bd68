# runtime-19: three limits that were documented after a failing run (open)

**Found by** a model that compared the documents with the journal.

| Limit | Cause |
|---|---|
| A query fails with 08006 after two silent connections, although an attempt is left | A third silence would exceed the 15 s of a failed query ([write-deadline.md](write-deadline.md)) |
| A statement that first writes out buffered rows can wait 12 s more | The fence has its own timeout |
| A read fails with 53100 if it cannot cache a file | Remote files are read only from a copy on the local disk |

**State.** No fix was tried.

**Test.** `SilentWorkersTest` shows the first, and is marked as expected to fail. The other two have no test.
