# A review of the tests that release 0.7 changed

A model reviewer that wrote none of the changes read the removed and changed lines of the fault, simulation, harness and label tests, and of the unit tests of scheduling and admission, in this difference:

```sh
git diff --diff-filter=MD a268d96c 36feb2b9 -- '*/src/test/*' testing/checker
```

It did not review new test files or later commits, and did not run the changed tests against broken code.

**Result.** One replacement was looser than it had to be, and is now exact. No other limit, seed or workload of a fault or simulation test was relaxed. The checker only gained a rule.

## `SilentWorkersTest.longThirdAttemptAnswersAfterADeathAndOneCutLink`

The old test was wrong. Despite its name it cut six links of worker-2, and on one seed it required an answer within 60 s. Seeds 0 to 99 of that scenario, without a time limit:

| Outcome | Seeds | Cause |
|---|--:|---|
| An answer after 47 to 59.6 s | 80 | |
| An answer after 60.1 s | 17 | Without worker-2, worker-4 and worker-5, worker-3 has 68 files of 0.5 s. Its attempt starts at 25.6 s |
| A link error after 47.6 s | 3 | The excluded receiver is worker-3. Only worker-2 then holds 29 files, and its next link is found silent 7 s after it has scanned them |

Nothing hangs, and promise P4 holds: the attempt without the dead worker starts within 0.1 s. The error follows two faults without the health service, and three attempts.
It could be avoided. `QuerySupervisor.excludeFault` always excludes the receiver of a silent link, although the other senders' completed streams show that it receives.

The replacement had allowed 70 s, and an error on any 5 of 20 seeds. It now allows an error only if worker-3 was excluded, and the third attempt must end within 1 s of the time that its files take.

## Other changes

| Test | Change | Verdict |
|---|---|---|
| `HostedAttemptTest` | Expects statistics after a failure | As strict: exactly two reports, in order, and the second has nothing else |
| `PermitQueueTest.aLargePoolRunsFewQueries...` | Replaced | It asserted the limit per share, which was removed on purpose. The new test has an exact count, and `anotherRoleOrSizeClassStarts...` still covers size classes |
| `QueryCostTest.aShortQueryThatWaited...` | The opposite for one case | It asserted the move to the long lane, which was removed on purpose |
| `QueryOrderTest`, the share of a role with one query | 150 slices before the count | It now runs through `FairQueue`, in which an idle role has credit. The bounds are the same |
| `SingleSignOnTest.groupOfOneProviderGivesNoRoleOfTheOther` | A login keeps the other provider's role | The old revocation was [a bug](bugs/security-2001-login-without-groups-lifts-policy.md). A second user checks the former property |
| `sessionEndsWithItsToken`, `readersOfAParquetUploadAreCharged` | No longer expected to fail | Stricter |
| `LoadLabelTest`, `LabelEffectTest`, `LabelSourceTest` | The label is set again before each repetition | The assertions are the same. They would fail without it, so this breaks clients that repeat an acknowledged transaction under one `SET`. The changelog has the step. A retry after an error or on a new connection is not affected |
| `LoadTextTest` | `--header` in one test | Its subject is a warning, and its file is now refused as ambiguous. Another test checks that refusal |
| `LoadTextTest`, `ForeignTreeTest`, `LabelRepetitionTest` | The known bugs have narrower inputs | The former inputs are now ordinary tests |
| `FirstStartTest` | Sets `bootstrap-workers` | The setting is now required, which a new test checks |
| `ReleasedDataTest`, `WebPageTest` | Code moved | The moved tests also run on the data of 0.6 |
| The tests of feature levels below 7 | Deleted with their code | A worker accepts no client below that level. `ReplicaReportsTest` checks the refusal of an earlier subscriber |
| `RollingRestartTest` | Only from 0.6 | It now checks joins and aggregates after each worker's restart |
| `DenseSelectionTest` | Deleted with its class | |
| `RollupEquivalenceTest`, in a later commit | A second noise column | Sound. The files only become large enough for an automatic rollup to be proposed. The test still requires that it is used, with the same assertions. The sizes in the commit message were not measured again |
