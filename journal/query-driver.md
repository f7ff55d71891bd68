# One loop that runs a query again

**Problem.** Between `PlanRunner` and `QuerySupervisor`, four nested loops could run a query again: for a missing rollup entry or an error of a
rollup's rows, for an exceeded row limit, for a corrupt manifest, and for memory. Each caught an exception class of its own, in two modules. What a query held
at a retry followed from the nesting: its slot stayed for a memory retry only because that loop was innermost. `coordinator.session` had 38 classes in one
dependency cycle, so none of this could be read or changed alone.

## The packages

| Option | Outcome |
|---|---|
| Move the write classes into `transaction` | Impossible: they call `StatementContext`, and `session` depends on `transaction` |
| Move `PlanRunner` above `session` | Rejected. A statement runs queries to flush its rows, so it would need a callback for its most common call |
| `driver` < `session` < `write` | Chosen. `PlanRunner` sees `QuerySession` and `QueryStatement`, and a session calls `WritePath`. `session` keeps 24 classes |

The commit no longer passes itself as a callback: `Session.commitTransaction` calls `AppendBatcher`, which calls `SoleCommit`, which calls `Session.sendCommit`.

## The loop

`QueryDriver.runQuery` binds a plan (`PlanBinder`), has it admitted, and runs its attempts (`PlanExecution`). They end in one `QueryOutcome`:

| Outcome | Slots | Next |
|---|---|---|
| `Succeeded` | Released | The result |
| `MemoryRefused` | Kept | The same plan with permits, then with exclusive ones. After five restarts it is `Failed` |
| `MetadataCorrupt` | Released | The same plan, after a wait for the repair |
| `RowLimitExceeded` | Released | A plan with corrected estimates |
| `RollupEntryMissing` | Released | A plan without rollups of two tables |
| `Failed` | Released | A plan without rollups, if rows can have caused the error. Otherwise the error |

Samples and key queries run in the same loop, with a binder that has no second plan. Slots must be released before a plan is bound, since those queries need
slots of their own. Only the errors of admission and attempts pass `BarrierErrors`: a sample's error has passed it, and a second pass would change its message.

One behavior changed. A corrupt manifest that is met while a plan is revised or restricted is now waited for; it used to fail the statement.

## What stays outside

- **`QuerySupervisor`** repeats attempts of one plan. It is a state machine that the simulation runs, and it returns the outcome.
- **`StatementScopes.planFenced`** was to join the loop, and did not. It repeats analysis at most once, and never a query. It returns to the protocol between
  Describe and Execute, and definitions use it without running a query. Checking the fence after execution would add an outcome, `SnapshotReplaced`,
  whose binder analyzes again. `MetadataRepairWait` still repeats planning and the flush of buffered rows, for the same reason.
- **Exceptions inside a worker.** An operator has to unwind its pipeline. `PlanAssumptionException` replaces two classes there, and the coordinator never sees it.
  `MemoryContentionException` and `CorruptBlobException` have other handlers, and `QueryOutcome.ofError` is the only place that classifies them for a query.
