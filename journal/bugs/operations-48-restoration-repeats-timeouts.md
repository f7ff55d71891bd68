# operations-48: one failing peer delayed all restoration on a worker

**Found by** a model that read the code.

**Symptom.** After a batch of up to 64 missing replicas had failed, each file was requested again alone, one after the other. If the only source has a blocked disk, each request
takes its timeout of 30 s, and replicas that are reported meanwhile wait for the end of that round. The repeated requests were reproduced; the delay follows from the code.

**Cause.** The error of a batch does not name the files that were restored, and the single requests served to find them.

**Fix.** The restorer finds them by checking its own disk, and searches the other workers for the rest as one batch.

**Test.** `ReplicaRestorerTest.asksAFailingPeerOnlyOncePerFileAndRound` failed without the fix. There is no script.

**Cost.** None.
