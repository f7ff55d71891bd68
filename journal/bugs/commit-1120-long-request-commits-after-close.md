# commit-1120: a long request committed after its client's close

**Found by** a model tester of the core under faults. It is the rest of [commit-701](commit-701-commit-after-terminate.md).

**Symptom.** A worker paused for 0.8 s. A client sent a `CREATE OR REPLACE VIEW` of 20 kB and closed, and its later one through another worker was acknowledged. The abandoned one then replaced it, in 11 of 11 trials.
A pipeline with a parameter of 140 kB behind a lock did the same without a limit on the delay, and its `DELETE` erased an acknowledged row.

**Cause.** The time of the socket read before a message counted as a time at which the client was connected. If a request needs several reads, that read takes bytes that arrived long ago, with the close behind them.

**Fix.** That time now advances only when the input is seen to be empty after a whole message, below TLS too. Whatever is read afterwards had not arrived then, and a close follows its data.

| Option | Why not |
|---|---|
| The time of the last `ReadyForQuery` | A pipelining client has sent its next request, and perhaps its close, long before |
| An empty input inside a message | A request larger than the receive window empties the input for a moment, while its rest and the close wait in the client's kernel |

**Test.** `MessageQueueTest.readOfBufferedInputDoesNotAdvanceTheSendTime`, which failed before the fix.

**Cost.** Two `ioctl` calls per request. A client that is always ahead of its worker pays a probe of 20 ms when a conflicting write overtakes its commit.

The tester's script passes in both variants. One run of the variant with the lock ended as a failure of its harness, whose message was not kept.
