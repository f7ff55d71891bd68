# Reads failed on workers that were starting or stopping

**Symptom.** During a rolling upgrade of 250 one-core workers, reads failed with "cannot send rows to worker".

**Cause.** A starting worker got fragments while hundreds of its handshakes were pending, and each stopping worker could cost one of three attempts.

**Fix.** See [worker-start.md](../worker-start.md).

**Test.** `RestartingWorkersTest`. Three of its cases fail without, respectively, the flag, the limit of 32 peers and the exemption of draining workers. It does not reproduce the handshake timeout itself. `WorkerNodeTest` covers the longer wait of a stopping worker, and fails if start messages are ignored.
