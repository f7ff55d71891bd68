# The state of the correctness work for 0.6

Each bug has its file in [bugs/](bugs), and each that a test still shows is in the [known issues](../docs/known-issues.md). This page has the rest. All testers and reviewers were models.

| Bugs | Count | Fixed | Open or partly fixed |
|---|--:|--:|--:|
| Known at 41c27de6 | 139 | 121 | 18 |
| Found since | 113 | 111 | 2 |

About a quarter of the new ones were caused by these fixes, and were never released. Nearly all came from a new refusal or a new wait that also met valid input, and were found within half an hour by a tester who read the change.
So each further fix needs such a tester. Old bugs still turn up too: commit-1142 lost rows in plain use, and security-1220 revealed hidden values. Both were found by reading the code; no recorded history has shown a violation.

## Open

| Bugs | State |
|---|---|
| catalog-37, catalog-33, catalog-39, operations-710 | Narrowed. Their files say what was tried. catalog-37 now needs a machine that has lost every record of its first start, as an image does |
| catalog-32, commit-52, commit-716 | A recorded reason why no fix exists |
| catalog-20, load-49 | A recorded argument. Four fixes of catalog-20 gave stale reads; none of load-49 was built |
| runtime-702, runtime-900, runtime-33, operations-709, load-43 | Partly fixed. What is left: several silences in one statement; `max_query_attempts = 1`; computed values; writes; rare kinds of view |
| commit-1624, the `GRANT` case of security-1622, runtime-717, runtime-18 | No fix built |
| operations-708, runtime-718 | Never reproduced, and so without a test or an entry in the known issues |

## Decisions to review

- **security-712 is expensive.** Under a policy that compares more than partition keys, a reader's conditions skip nothing, not even days. A lookup in 4 million rows takes 36 ms instead of 3.7, and that grows with the table. A view has a remedy in a column grant; a policy has none.
- answer-702 gives a function of 0.5 the literal values of its callers at the upgrade, which can change a view's rows.
- A role with only `INSERT` can confirm another role's labelled load. That is documented as following from the rule of repetitions.
- `PowerLossTest` has a thin margin: its slowest write took 11.9 of 15 s on four cores, and it fails on three busy ones, as 0.5 does on two. That was measured without the AOT cache, which CI now uses.

## Fixes that no tester has tried

- Not at all: operations-1202, operations-1204, rollup-1203, commit-1240, runtime-1241, runtime-33, answer-1111, answer-1221, lake-1109, lake-1110, security-1068 and security-1222; commit-936, answer-950, lake-951 and lake-952. Most pass their finder's script.
- Only read, or weakly tried: commit-1027, runtime-704, runtime-702, catalog-1021, operations-1024, 1025 and 1161 to 1163, security-713, 1060 and 1062, lake-1103, 1105 and 1145; several earlier fixes of rollups, commits and memory.
- Not in a mixed cluster: commit-1142, which a coordinator of 0.5 still commits; the barriers of security-712; a removal.
- rollup-1203 has no test. Many other tests were written with their fixes and never ran without them; the bugs' files say which.

## Tests that are still weak

`ConcurrentModificationTest`, `ImportMembershipTest`, `S3Test`, `ExternalCacheTest` and `RelayedExchangeTest`; the count of uses in `DerivedDataDifferentialTest`; and the five fixes that no test needs. No fault test checks the replicas of the system logs.
[Reviewers](review-of-changed-tests-0.6.md) read the changed tests, and found two less strict that are not restored: the case of runtime-33 in `SessionHeapTest` has a lighter workload, and that of runtime-703 in `OverloadTest` allows 60 s instead of 10.
Other fault tests may assume that a file has a replica on its writer, as [one did](test-schedule.md). One run of `IsolatedCoordinatorTest` failed on a port conflict, beside other clusters.

The [independent checker](promise-check-0.6.md) is in `testing/checker`. It must run again on the final code, with long requests, TLS, backups, Iceberg and its default schedule of all faults.
The other limits with no known fix are not in the known issues. The [contradictions](contradictions-of-0.5.md) between documents are settled.

## Leads

The pages on [access](leads-of-access-0.6.md), [answers and files](leads-of-answers-and-files-0.6.md) and [operations](leads-of-operations-0.6.md) record the settled ones, and those that were not examined.

| Area | Leads |
|---|---|
| Commits | Balancing and automatic rollups pause while their owner is cut off from the catalog. The [earlier leads](commit-leads-without-a-defect.md) are settled or fixed |
| Memory | The plan of an unexecuted unnamed portal, and `InsertBuffer.uncheckedRows`, are undercharged. Cache hits skip admission. Statements at the limits through `pg_dump`. A refresh of 1,280 large footers takes 333 s |
| Access | A mixed cluster lost five denials of two removed workers, one of which ran 0.5. A plan may depend on distinct counts of hidden rows. An upsert can fail with 22012 instead of 42501 |
| Not tried | catalog-39 with three replicas and real partitions; a catalog replica at a new address; power loss during a backup; a certificate that expires while its node runs; containers; dbt; Iceberg REST catalogs |

## Formats

Release 0.6 adds feature level 7 (8d10315f), version 2 of SQL functions (22c6983a) and, at that level, the marks of temporary writes (6d95ef33). [formats.md](../docs/formats.md) has the additions that earlier releases ignore.

## Earlier reproductions

At dd6e40f5, 91 of the 119 scripts of the bugs of 0.3 passed, and none showed its defect. 25 were not run, none of priority 1. Two stop at intended refusals, as before.
`same_cluster_restore_keeps_undo_history` stops in its set-up, and passes with the system logs off; it was not compared with 0.5. Neither these nor all scripts of the bugs of 0.5 have been repeated since.
