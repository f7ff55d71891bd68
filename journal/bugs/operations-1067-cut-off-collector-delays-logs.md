# operations-1067: a collector that was cut off from the catalog delayed all log records

**Found by** a model tester of access control, as a lead from reading the code. It was reproduced only by its test.

**Symptom.** No worker loaded logins, denials or statements for the rest of that worker's turn, up to 5 minutes.

**Cause.** The worker skipped its rounds, and the others wait for their turn by the clock.

**Fix.** It asks another worker to run each round, as after [a failed one](operations-1024-failing-collector-delays-logs.md). A worker that cannot reach the catalog either refuses.

That fix took effect only with [rollup-1562](rollup-1562-build-waits-for-cut-off-worker.md), since the coordinator had always seen the catalog as reachable.

**Cost.** One message per round during an outage of the catalog.

**Test.** `SystemLogServiceTest`, whose new case failed before the fix.
