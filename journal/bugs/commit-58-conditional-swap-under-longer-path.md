# commit-58: a labelled swap with only `IF EXISTS` statements repeated under a longer search path

**Found by** a model developer, as the remainder of [commit-57](commit-57-search-path-repeats-swap.md).

**Symptom.** Every statement of a labelled transaction had `IF EXISTS`, and one of them dropped a table of a later schema. Its repetition under a search path with one more existing schema was applied again.

**Cause.** The two executions change different sets of schemas, search different ones, and have no statement that must find its target in both. No key that is one set of schemas matches.

| Option | Why not, or why |
|---|---|
| Keys of the changed schemas, of the first searched ones, and of all searched ones | Tried; each misses a case |
| A label per changed schema | It would refuse or skip a job that runs one script on several schemas beside a shared table |
| **Markers per changed and per searched schema, compared as subsets** | Chosen |

**Fix.** A labelled transaction with `IF EXISTS` also records those markers (`SchemaKeys`). Their key has the statements, and the schemas of those without `IF EXISTS`. A transaction that finds none of its labels fails with 42710 if

- an earlier execution has changed the first schema of the search path among those that this one changes,
- an earlier execution has renamed a relation or a column in a schema in which this one does ([commit-63](commit-63-leading-schema-repeats-swap.md)), or
- earlier executions have changed one of the schemas that this one changes, and have searched all of them.

It is never skipped, since markers do not prove that it is the same. The worker decides on its own snapshot: a repetition that has seen
the effects of the first execution also sees its markers, and one that has not fails the verification of the names that it resolved. The markers need feature level 3, as those of `has_load_label` do.

Any other execution changes a schema that none has searched, and that comes first in its path. It cannot be told from the run of a script on a further schema, and is another transaction.

**Tests.** The four cases of `LoadLabelTest.repetitionOfOnlyConditionalStatementsUnderALongerSearchPathDoesNotSwapAgain`, and two of `repetitionUnderAnotherSearchPathDoesNotSwapAgainIfItFindsWhatWasSkipped`, fail without the fix.
`scriptWithConditionalStatementsIsAppliedOnceToEachSchema` has the jobs that must not be refused. The three scripts of the testers of commit-57 pass.

**Cost.** 16 bytes per changed and per searched schema of such a transaction. A job that runs such a script on a second schema and changes a shared table gets 42710 in three cases: the shared schema comes first in its path,
the first run had already searched the second schema, or the second run changes only the shared table.
