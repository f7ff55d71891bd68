# runtime-12: every retry used the worker that could not reach the others

**Found by** a model tester of recorded histories. After a one-way cut, a statement failed after 44 s.

**Cause.** A worker that could read no replica of a file reported the last replica as faulty. The coordinator excluded that replica
and gave the work to the same reader again.

**Fix.** When a read fails by silence, `QuerySupervisor` also avoids the reader in later attempts.

That left the first attempt waiting 7 s for each replica, and again for every eight queued files. Now a download whose chunk
is 500 ms late probes the other sources, so that their timeouts run together, and a download skips a source that was found silent after it
was requested.

Writes had the same mistake. A target that could not connect to the writer reported an ordinary error after 7 s, and was asked again
for each file. Such a slow failure now counts as a [stall](runtime-6-write-waits-per-file.md). The 10 s of two stalled targets also run
together instead of in turn.

**Tests.** `QueryFaultTest`, `FileDownloaderTest.silentSourcesTimeOutTogetherAndOnlyOnce` and
`FileReplicatorTest.avoidsATargetThatTimedOutConnectingToTheSource`. The last two failed with their rules taken out.

**Original script.** It exits with 0. Its three statements took 15.6, 7.6 and 7.5 s. The first met the worker a second time, as a target for its
file. With an `INSERT` of 600 partitions instead, `6b86ebf8` reached the timeout of 120 s, and the
fix took 10.4, 1.4 and 1.1 s.

**The second timeout.** What an attempt had learned reached neither the choice of replica targets nor the statement's next query. The first write on a
new cluster took 15.5 s with one file, and 19.5 s with 30. A statement now keeps the ends of its silent connections. Its later queries avoid them, and
the start message of a write names them, in a new field that earlier releases ignore. Leaving them out as targets was rejected: either end of a link may be
the healthy one, and a cluster of three would have too few left. They get a tenth of the stall timeout instead, and are still awaited if a file needs them.
The same writes then took 9.4 and 9.6 s. `FileReplicatorTest.waitsOnlyBrieflyForATargetThatTheStatementFoundSilent` and
`AttemptScheduleTest.theSecondQueryOfAStatementAvoidsALinkThatTheFirstFoundSilent` failed without their rules.

Before that change, four kinds of write were also timed under a cut of outgoing connections, of incoming ones, of both, and a freeze without the health
service. With the small table already cached, all 16 took 7.2 to 10.8 s.

**Cost.** A slow download sends one empty read request to each other source. A healthy end of a silent link that needs over 1 s for its
first copy is replaced too, which can leave a file with two replicas until repair.
