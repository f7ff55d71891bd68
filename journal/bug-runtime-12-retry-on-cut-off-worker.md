# runtime-12: every retry used the worker that could not reach the others

**Found by** a model tester of recorded histories. After a one-way cut, a statement failed after 44 s.

**Cause.** A worker that could read no replica of a file reported the last replica as faulty. The coordinator excluded that replica
and gave the work to the same reader again.

**Fix.** When a read fails by silence, `QuerySupervisor` also avoids the reader in later attempts.

That left the first attempt waiting 7 s for each replica, and again for every eight queued files. Now a download whose chunk
is 500 ms late probes the other sources, so that their timeouts run together, and a download skips a source that was found silent after it
was requested.

Writes had the same mistake. A target that could not connect to the writer reported an ordinary error after 7 s, and was asked again
for each file. Such a slow failure now counts as a [stall](bug-runtime-6-write-waits-per-file.md). The 10 s of two stalled targets also run
together instead of in turn.

**Tests.** `QueryFaultTest`, `FileDownloaderTest.silentSourcesTimeOutTogetherAndOnlyOnce` and
`FileReplicatorTest.avoidsATargetThatTimedOutConnectingToTheSource`. The last two failed with their rules taken out.

**Original script.** It exits with 0. Its three statements took 15.6, 7.6 and 7.5 s. The first probably met the worker a second time, as a target for its
file: an attempt's exclusions do not reach the choice of those. With an `INSERT` of 600 partitions instead, `6b86ebf8` reached the timeout of 120 s, and the
fix took 10.4, 1.4 and 1.1 s.

**Cost.** A slow download sends one empty read request to each other source. If too few workers are left for a file's two replicas, as with
blocked disks on two of three, the write still waits for them, up to 2 minutes or `statement_timeout`: failing sooner would refuse
writes on disks that are only slow.
