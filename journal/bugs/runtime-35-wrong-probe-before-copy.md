# runtime-35: a client that sent COPY data sometimes got a ParameterStatus probe

**Found by** a model that reviewed `DisconnectTest.theProbeBehindCopyDataIsANotice` for races. Release `6b86ebf8` has no probes.

**Symptom.** That test's messages were sent on 240 connections, 40 at a time. The first probe of 7 was a `ParameterStatus`, which fails the test, and which
Go's lib/pq does not accept during a `COPY` ([runtime-5](runtime-5-work-after-disconnect.md)).

**Cause.** `MessageQueue` selected the probe by the first queued message. If the reader filled the queue before the session's thread had taken the `Query` message, that was no `CopyData`.

**Fix.** Any queued `CopyData` selects the notice.

**Test.** `MessageQueueTest`, which failed before the fix.

**Cost.** A client that pipelines a `COPY` with its data behind a long statement is first probed after 5 s instead of 100 ms.
