# runtime-12: every retry used the worker that could not reach the others

**Found by** a model tester of recorded histories. After a one-way cut, a statement failed after 44 s.

**Cause.** A worker that could read no replica of a file reported the last replica as faulty. The coordinator excluded that replica
and gave the work to the same reader again.

**Fix.** When a read fails by silence, `QuerySupervisor` also avoids the reader in later attempts.

**Test.** `QueryFaultTest`.

**Cost.** None measured. The first attempt still waits 7 s for each replica before it fails.
