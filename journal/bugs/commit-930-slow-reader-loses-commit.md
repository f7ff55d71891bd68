# commit-930: a client that read its results slowly lost its commit

**Found by** a model tester of the fix of [commit-52](commit-52-close-hidden-by-partition.md), which had caused it. No release has it.

**Symptom.** A client read the 9 MB of a `DELETE ... RETURNING` at 125 kB/s, while another session wrote the table. The statement failed with 57P03 after its last row.

**Cause.** The probe of an overtaken commit waited until the client had acknowledged all output, of which 4 MB were queued.

**Fix.** Any answer of the client's machine counts: the acknowledgement of a part, or the answer to one of the kernel's probes of its closed window.

**Test.** `WireChannelTest.clientThatHasNotReadItsResultsIsConnected`. It replaces a test that used a closed window in place of a partition, and so expected the wait.

**Cost.** None. The kernel doubles the interval of its window probes, so a client that had stopped reading well before its commit can still miss the commit's timeout.
