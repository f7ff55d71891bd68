# operations-709: a worker's metadata disk fails its statements (partly fixed)

**Found by** a model tester of the promises of release 0.5.

**Symptom.** While a worker's metadata disk blocked, its statements failed after 12 s with a message that blamed the catalog and the witnesses. After a read error or corruption there, statements fail with XX001 for about a second.

**Cause.** The fence reported only the nodes whose answers it lacked. A blob is read from its mapped file by whichever thread needs it, and the copy from another node is made afterwards.

**Fix.** The fence's error names the blocked disk.

**What is left.** The XX001. Waiting for the copy inside the read would block event loops, and the thread that applies that copy. Repeating the statement needs a rule for statements that have consumed input or had effects; that was not attempted.

**Test.** `MetadataDiskTest`. Its case of a corrupt file is expected to fail.

**Cost.** None.
