# runtime-562: the error of a silent download named only its source

**Symptom.** With the inbound links of worker-3 blocked, a single-attempt query in `QueryFaultTest` failed once with "cannot read data file ... on worker worker-1: ... no response for 7000 ms", which does not name the faulty worker.

**Cause.** Presumably a download of worker-3 was in flight when the fault began, and its timeout was reported first. The message omitted the reader, so the run does not prove that.

**Fix.** After a silence, the message starts with the reader's name. `ReplicaFailureReportTest` covers it.
