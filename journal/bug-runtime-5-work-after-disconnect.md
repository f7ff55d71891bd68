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

**Not done.** A disconnect behind unread `COPY` data is not probed. The other calls of `join()` without a timeout were not audited.

**Cost.** A client that sends a statement and closes its socket without reading can no longer rely on the statement running to its end.
