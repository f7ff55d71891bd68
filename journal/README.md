# Journal

One file per design decision: the problem, every option with its figures, and what failed. Entries describe their time, and the [docs](../docs) describe today.

## Architecture and code

- [A symmetric engine with soft state](architecture.md)
- [Package structure and threading rules](package-structure.md)
- [The packages of the replicated state](metadata-packages.md)
- [Formats that can grow](format-evolution.md)
- [The oldest supported peer](oldest-supported-peer.md)
- [Our use of Netty, Ratis and Parquet, read against their sources](library-review.md)
- [The transport](transport.md)
- [One class for small versioned files](small-files.md)
- [Error kinds](error-kinds.md)

## Catalog and recovery

- [Packed manifests and operation deltas](metadata-manifests.md)
- [The visibility fence](visibility-fence.md)
- [Delegates for the visibility fence](fence-delegates.md)
- [A Raft group that survives old and empty disks](catalog-disk-rules.md)
- [The catalog under many imports](catalog-overload.md)
- [Recovering on evidence](recovery-rule.md)
- [Recovering without an operator](recovery-without-operator.md)
- [Removing witnesses](witness-removal.md)
- [Bookkeeping that a recovery may undo](durable-bookkeeping.md)
- [Failure detection](failure-detection.md)
- [The control plane at 1,000 workers](control-plane-at-scale.md)
- [Small transfers after a commit](small-transfers.md)
- [Catalog objects](catalog-objects.md)

## Transactions

- [Sessions: the fence, small inserts, and privileges in transactions](session-layer.md)
- [Exact conflict detection](conflict-detection.md)
- [One read set](read-set.md)
- [A label skips a transaction only while its effect stands](load-label-effects.md)
- [Bounding the time of a write](write-deadline.md)
- [DELETE, UPDATE and MERGE](row-modifications.md)
- [Reading earlier versions, and UNDROP](undo.md)
- [Temporary tables](temporary-tables.md)
- [Suspected defects of commits that did not show](commit-leads-without-a-defect.md)
- [Deletion vectors](deletion-vectors.md)
- [Primary keys and upserts](primary-keys.md)
- [Streaming appends](streaming-appends.md)
- [Reads beside frequent commits](reads-beside-commits.md)

## Files and disks

- [Replica placement and repair](replica-placement.md)
- [A replica counts only when its worker has confirmed it](replica-confirmation.md)
- [Verifying what a scan reads](replica-verification.md)
- [Repair time follows bytes](repair-speed.md)
- [One enumeration of stored files](file-references.md)
- [Several disks per worker](several-disks.md)
- [Cold reads](cold-reads.md)
- [Scan files](scan-files.md)
- [Scan sets: files without an object each](scan-sets.md)
- [Dividing a file among its replicas](file-parts.md)
- [A backup that restores](backup.md)
- [File bounds in the manifests](file-bounds.md)
- [SORT BY](sorted-tables.md)
- [Bloom filters, and reads that do not wait](bloom-filters.md)
- [The Parquet writer and its encodings](parquet-writer.md)
- [Decoding Snappy in Java](snappy-decoder.md)
- [Sharded compaction that follows changes](sharded-compaction.md)
- [Repair, refill and balancing at 24 TB a worker](repair-at-scale.md)
- [An index of each worker's files](file-index.md)

## Loading and export

- [Loads that change nothing](exact-loads.md)
- [Parsing a load in parallel](parallel-loading.md)
- [Remembering imported files](import-new-files.md)
- [Trees of other systems](foreign-trees.md)
- [Text that resembles CSV with a header](text-misreads.md)
- [Exported numerics](exported-numerics.md)
- [External tables](external-tables.md)
- [The cache of external files](external-cache.md)
- [Iceberg export](iceberg-export.md)
- [What pg_dump and psql see](dumps.md)
- [JSON lines and ORC](json-and-orc.md)
- [The speed of IMPORT FILES](import-speed.md)

## SQL

- [SQL front end](sql-front-end.md)
- [Domains of correlated subqueries](decorrelation.md)
- [Structs, maps and arrays of them](nested-types.md)
- [Numbers of mixed scales](numeric-scale.md)
- [Unboxed numerics](unboxed-numerics.md)
- [Sums beyond 38 digits](wide-sums.md)
- [Padding of `char(n)`](character-padding.md)
- [Regular expressions](regular-expressions.md)
- [Number templates, interval literals and IN lists](templates-and-literals.md)
- [Time zone data](time-zone-data.md)
- [Syntax and functions from other engines](other-dialects.md)
- [Binding views once, and security barriers](view-bindings.md)
- [SQL functions and pivots](sql-functions.md)

## Planning

- [The optimizer and its cost model](query-planning.md)
- [One rule interface, one shuffle size, and the time of planning](optimizer-structure.md)
- [Plan templates, and their reuse across literals and commits](plan-templates.md)
- [What each optimizer rule gains](optimizer-rules.md)
- [Joins of two large tables: file bounds or hash buckets](join-routing.md)
- [Key queries, and plans that backfired](key-queries.md)
- [The as-of join](as-of-join.md)
- [The query cache](query-cache.md)
- [Plans that survive wrong estimates](adaptive-joins.md)
- [Rollups](rollups.md)
- [Rollups of two tables](join-rollups.md)
- [Automatic rollups](automatic-rollups.md)
- [Indexes](indexes.md)
- [Materialized views](materialized-views.md)

## Operators and memory

- [Instances, time slices and memory](execution-scheduling.md)
- [Hash tables, top-N and the remaining gaps](operator-performance.md)
- [Reading dictionary ids in every operator](dictionary-execution.md)
- [Expression evaluation](expression-evaluation.md)
- [Memory and cancellation inside expressions](expression-limits.md)
- [JSON on bytes, and a survey of slow functions](json-on-bytes.md)
- [The CPU time and bytes of a wide shuffle](shuffle-cost.md)
- [Spilling](spilling.md)
- [What the memory limit missed](query-memory.md)
- [One budget, and a collector that does not look like a failure](memory-budget.md)
- [The memory of sessions](session-memory.md)
- [Frozen tables, one-word sums and the partitioner](aggregation-tables.md)
- [Reusing the arrays of a scan, and what else made operators cheaper](batch-reuse.md)
- [Filters on bit-packed ids](encoded-filters.md)
- [SIMD kernels, and bitmap selections in the scan](simd-kernels.md)
- [Distinct keys as bitmaps](distinct-bitmaps.md)
- [A top-N of groups without its shuffle](top-groups.md)
- [Duplicate keys in a join's build side](join-duplicates.md)
- [Aggregate states at the key's code](dense-aggregation.md)
- [Joins on unique dense keys](packed-joins.md)
- [An independent test of the fast paths of 0.7](fast-path-review.md)
- [Joins on inequalities and disjunctions](range-joins.md)
- [Encoding a large result](result-encoding.md)
- [Frequent keys of a shuffled join](frequent-keys.md)

## Scheduling and admission

- [Replica choice, shuffles and hedging on 250 machines](scheduling.md)
- [Query attempts as a simulated state machine](query-attempts.md)
- [One loop that runs a query again](query-driver.md)
- [Backup scans: late binding of files](backup-scans.md)
- [Slow machines, hot files, receivers and racks](slow-and-hot-workers.md)
- [Why single workers' queues jumped while the fleet was half idle](load-oscillation.md)
- [The cost of a query during a backlog](backlog-cost.md)
- [Admission without a central queue](admission.md)
- [Admission by memory alone, and the first steps toward one scheduling scheme](admission-by-memory.md)
- [Equal shares for roles](fair-shares.md)
- [Workers with many processors](large-workers.md)
- [The path of a small query on a mostly idle coordinator](small-query-path.md)
- [When methods reach C1 and C2](compiler-tiers.md)
- [A query's cost outside its operators](fixed-costs.md)
- [Scheduling heavy queries at scale 10](heavy-queries.md)
- [Which reads an overloaded cluster refuses](shedding-by-cost.md)
- [Shedding the role that overloads the cluster](shedding-by-owner.md)
- [Failures that last](lasting-failures.md)
- [A starting worker connects before it gets work](worker-start.md)
- [Handshakes with a slow peer](slow-handshakes.md)
- [Relays for the small streams of a wide exchange](exchange-relays.md)
- [Resource groups](resource-groups.md)

## The JVM

- [Cold start and idle cost](cold-start.md)
- [The first minute after a restart](restart-ramp.md)
- [Collector and JVM options of a one-core worker](jvm-options.md)
- [Inlining limits of the optimizing compiler](inlining-limits.md)

## Clients and security

- [Client paths beside PostgreSQL](client-paths.md)
- [The protocol server against PostgreSQL's manual](protocol-review.md)
- [Logins that leak nothing](logins.md)
- [A token for the counters of work](metrics-token.md)
- [Pruning below a security barrier](barrier-pruning.md)
- [A durable query history](durable-query-history.md)
- [An audit record that commits with its change](audit-log.md)
- [Row policies and column grants](row-policies.md)
- [Logins through LDAP and OIDC, and delegated role administration](single-sign-on.md)

## Measurements

- [The baseline](baseline.md)
- [Runs on the fleet](fleet-runs.md)
- [Runs of the metadata benchmark](metadata-runs.md)
- [Earlier runs beside Trino and DuckDB](peer-runs.md)
- [Web analytics and sensor queries beside DuckDB](untuned-suites.md)
- [What the correctness fixes cost on the freight workload](cost-of-correctness-fixes.md)
- [Testing the fleet's scale on one machine](slices.md)
- [Cheap runs on separate machines](deployment-scripts.md)
- [The market suite, and the operators that it exposed](market-suite.md)
- [Three batches of new queries](unseen-queries.md)
- [Scale 10 on 250 machines](fleet-at-scale-10.md)
- [The peak rate and the live mix on 250 machines](fleet-peak-rate.md)
- [The figures of release 0.5 on 250 machines](fleet-release-0.5.md)
- [Runs on 64 machines](quarter-runs.md)
- [What release 0.5 costs a user of none of its features](cost-of-release-0.5.md)
- [Where a query's time goes](where-time-goes.md)
- [What the fixes of 0.6 cost](cost-of-release-0.6.md)
- [Queries written after tuning](unseen-queries-after-tuning.md)
- [A second set of queries written after tuning](unseen-queries-streaming.md)

## Testing

- [Checking SQL results against PostgreSQL](sql-oracles.md)
- [The history checker](history-checker.md)
- [Tests with the shipped defaults](shipped-defaults-in-tests.md)
- [The state of the work on 0.7](state-of-0.7.md)
- [The state of the correctness work for 0.6](state-of-0.6.md)
- [The promise check of 0.6](promise-check-0.6.md)
- [The check of the fixes of leaks and wrong loads in 0.7](leak-and-load-check.md)
- Settled leads of 0.6: [access](leads-of-access-0.6.md), [answers and files](leads-of-answers-and-files-0.6.md), [commits](leads-of-commits-0.6.md), [operations](leads-of-operations-0.6.md)
- [A review of the tests that release 0.6 changed](review-of-changed-tests-0.6.md)
- [A review of the tests that release 0.7 changed](review-of-changed-tests-0.7.md)
- [Restoring the weak tests](restored-tests.md)
- [Which errors the history checker accepts without a fault](history-checker-conflicts.md)
- [The promise check of release 0.5](promise-check-0.5.md)
- [Following the deployment guide](deployment-check.md)
- [Upgrading from 6b86ebf8 under load](rolling-upgrade-check.md)
- [Earlier reproductions, earlier releases, and the file calls](compatibility-check.md)
- [The runtime's scripts after its fixes](runtime-acceptance.md)
- [Tests list the directories of running replicas](tests-list-live-directories.md)
- [The web page's test pauses a fixed clock](tests-pause-browser-clock.md)

## Single bugs

[bugs/](bugs) has a note per bug, with its symptom, cause, fix and test. A name begins with the area and the number.

| Area | Subject |
|---|---|
| `answer` | Results of queries |
| `catalog` | The catalog, the witnesses and recovery |
| `commit` | Transactions and load labels |
| `load` | Loads, imports, exports and clients |
| `operations` | Backups, repair, removal and upgrades |
| `runtime` | Memory, timeouts and overload |
| `security` | Logins, privileges and leaks |
| `storage` | Replicas and their maintenance |
