# commit-710: for 30 s after a link had returned, writes had two replicas

**Found by** a model tester's audit of replicas in a random history.

**Symptom.** A link between two of three workers broke for 7 s. For the next 30 s, new files were acknowledged with two replicas, until repair added the third.

**Cause.** A target whose copy had timed out was avoided for 30 s, and used only to reach two replicas, so nothing ended that state.

**Fix.** A file that would lack a replica tries such a target again, from 1 s after the failure, with a tenth of the timeout. A target whose last copy still runs stays avoided.
A ping would not do: a worker with a blocked disk, or one that cannot connect to the source, answers pings.

**Test.** `FileReplicatorTest.triesAFailedTargetAgainIfAFileWouldLackAReplica`, which failed before the fix.

**Cost.** While the fault lasts and no other worker is left, one write per timeout of the connection waits 1 s more.
