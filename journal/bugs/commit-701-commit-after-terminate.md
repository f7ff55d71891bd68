# commit-701: a write committed after its worker had received Terminate

**Found by** a model tester of the core under faults.

**Symptom.** A `DELETE` waited for a lock while the link from the worker to its client was down. The client closed, and later inserted a row through another worker. When the lock was released, the `DELETE` erased that row.

**Cause.** The catalog refused the overtaken commit, but the worker's probe passed: no reset came back, and nothing is read after Terminate, so the end of the input stayed unseen.

**Fix.** Terminate counts as the close for an overtaken commit, and a probe without an acknowledgement no longer advances the time at which the client was connected. A commit that nothing has overtaken still succeeds, so a client can send its statements and Terminate at once, and read the results.

**Test.** `WireChannelTest.unansweredProbeDoesNotProveThatATerminatedClientWaits`, which failed before the fix.

**Cost.** A client that sends Terminate before it has read its results gets 08006 if its commit is overtaken.
