# catalog-19: two earlier fixes were never checked at size

**Found by** a model's review of [catalog-overload.md](../catalog-overload.md) and [catalog-disk-rules.md](../catalog-disk-rules.md).

**Symptom.** Before those fixes, 64 imports at once changed the leader four times, and a catalog of 2 million partitions took 37 s
to restart.

**Check.** One run with a throwaway driver, at a load average of about 50 on 32 shared cores. Each of three catalog replicas was a
process on one core, with 1 GiB of heap, without TLS and without the AOT cache. Four workers' metadata services ran in the driver,
and committed file lists without files.

| | Result |
|---|---|
| 64 commits of 16,000 files at once | 5.8 s, no error, no change of the leader |
| 11,936 more tables, to 2,002,752 partitions, and one overwrite in each | 55 s, no error, no change of the leader |
| All three replicas killed, until the next write, twice | 17.4 s and 15.4 s, with 11 to 16 s of CPU time per replica |
| The same with all three disks erased | 9.2 s, with 5 to 8 s of CPU time |

No defect showed, so nothing was changed and there is no new test. The restart is dominated by a cold JVM that replays up to 2 s
of warm work. The run had four workers and not 250, so it says nothing about handshakes.
