# runtime-2 and runtime-7: an Error left a node running but unable to work

**Found by** model testers of load and of disks.

**Symptom.** An `OutOfMemoryError` ended a query thread, which was never replaced. The worker kept that query's permit and memory,
or stopped answering, with `/health` at 200 (runtime-2). A full temporary directory at the first ZSTD page, or a lack of file
descriptors at the first time zone, failed every later use until a restart (runtime-7).

**Cause.** No handler existed for an Error that escaped a thread. Netty drops the tasks of a terminated loop, futures hid the
Errors of loops that were submitted to executors, and the JVM never repeats a failed class initializer. A comment promised exit
status 3 when out of memory, but no flag did that.

**Fix.** `FatalErrors` logs the cause and halts with status 3.

| An Error in | Effect |
|---|---|
| A statement, a session's thread or a message handler | Fails that statement, session or request, as before |
| Applying or storing metadata, a checkpoint, a repeating timer | Is repeated. After 30 s of Errors without a success the node exits |
| A round of storage maintenance | Is logged, and the next round runs |
| The scheduler of a query thread, the SQL listener, the supervisor of the catalog log; the end of an event loop | Exit, also for other exceptions |
| A task of an event loop, or any other thread | Exit, except for `StackOverflowError`, which input can cause |
| A class initializer, once it reaches `NyalaException.from` | Exit |
| Any allocation of the catalog or the health service | Exit, by `-XX:+ExitOnOutOfMemoryError` |

Exiting at the first Error of the metadata thread was considered. One statement that fills the heaps of all workers at the moment of
a commit would then end them all, although applying a delta changes nothing until it has succeeded.

So that brief faults do not cause such exits, a worker loads the time zones, the system call linker, LZ4 and Snappy at start. ZSTD
is loaded outside its class initializer, and a failure is an I/O error of that node, so the query is retried elsewhere.

**Tests.** `FatalErrorsTest` injects ten faults into processes of their own. With `enableExit` made a no-op, all seven fatal
cases failed.

**Original scripts.** `full_disk_disables_zstd_until_restart.py` and `descriptor_shortage_disables_time_zones.py` exit with 0.
`one_union_disables_worker.py` exits with 0 too, but with this fix alone only because the worker exits. With the fix of
runtime-1 as well, the statement fails with 53200, and no worker logs an `OutOfMemoryError`.

**Cost.** A node that survived damaged now exits. systemd restarts it after 2 s; in a local cluster, `nyala cluster start` does. If
Snappy cannot be loaded at start, the worker logs that, and cannot export Parquet files until it restarts.
