# runtime-5: work went on after a disconnect, a timeout or a cancel

**Found by** a model tester of the query runtime, with three scripts.

**Causes and fixes.**

- The server stopped reading a socket after `Terminate`, and also while its queue of messages was full. It so never saw the close,
  and the statement kept its locks. In both states it now writes a `ParameterStatus` message at intervals. A write to a closed
  socket fails, which cancels the statement. A client that sent `Terminate` and still reads gets its results.
- `jsonb @> jsonb` is quadratic in the length of arrays and never checked for cancellation. It does now.
- Nested row constructors doubled the size of a type at each level, and the analyzer walked it without a check. A type of more than
  100,000 nodes is now refused when it is built.

**Tests.** `DisconnectTest` and `ExpressionLimitTest`. The cases of a large message, of row comparison and of `OVERLAPS` passed
before the fix too.

**The other waits.** An audit read each `join()`, uninterruptible acquire and wait without a timeout in the server's code.

| Wait | Result |
|---|---|
| The verification of all files before a worker's removal | It ignored a cancel and a disconnect for as long as `repair-rate` made it last. It now checks for them (`CommitGuardTest`) |
| Opening a write, allocating an id, and the fence of a `Parse` or `Describe` | They ignored a cancel and `statement_timeout` for up to 12 s of an outage. They now end, and a write that opens later is aborted (`CatalogCallsTest`) |
| A commit or a lock request that has been sent | Not cancellable on purpose, since the client needs its outcome. It has its own timeout, except in the queue of bulk commits |
| The permits of copies and downloads | Not on a session's thread. Each holder has a timeout, but see [runtime-12](runtime-12-retry-on-cut-off-worker.md) |
| Requests to peers for logins, the web page, `system.queries` and imports | Each has a timeout, and a statement's wait for an import is cancellable |
| The `join()` calls of operators and tasks | Each follows a check that its future is done |

The two new tests use the new parameter, so they could not run before the fix.

**Behind `COPY` data** the first fix did not probe, because pgjdbc reads nothing until its `COPY` ends, and probes could fill its socket. A `COPY` that
waited for admission with a full spool so outlived its client. It is now probed after 5 s, and each interval is 1/8 longer: about 40 probes in an hour
of waiting. `DisconnectTest` has such a `COPY` through pgjdbc, which failed without the probes, and one that is probed and then completes.

The first version sent `ParameterStatus` there too, after 1 s. A model tester of the fix showed that Go's lib/pq then drops its connection: three of six concurrent
loads failed. That probe is now a notice, which psql prints, and therefore rarer (`theProbeBehindCopyDataIsANotice`). All nine loads of the tester's script then passed.
With the notice taken out, that test hung, because its client skipped `ParameterStatus` probes. It now reads them, and then fails.

**Cost.** A client that sends a statement and closes its socket without reading can no longer rely on the statement running to its end.
