# A label skips a transaction only while its effect stands

**Problem.** A label recognized a transaction by its text. In `REVOKE; GRANT; REVOKE`, run as three transactions under one label, the last was
acknowledged and skipped. A retried job created its table again, and its `DROP COLUMN salary` was skipped. A model tester found both.

| Option | Why not, or why |
|---|---|
| An idempotency key: any transaction under a used label is skipped | It needs no inference, but acknowledges more statements without effect: a job's `COPY` after its `TRUNCATE` |
| One transaction per label, and 42710 for any other | It breaks the documented jobs of several transactions |
| Apply a definition change again if its effect is gone | A delayed `GRANT` would undo a later `REVOKE`, which is what a label must prevent |
| Skip only if the repetition would change no definition | No stored state, but a swap or a rebuild always changes names, so their plain repetition after 40003 would fail |
| One digest of each target's whole definition | A job's later `GRANT` would make the retry of its earlier `ALTER` fail |
| **A comparison per assigned value** | Chosen |

**Mechanism.** `Effect` derives from each change the properties that it assigns: a name's object, a column, a grant, a membership, an owner, a view's
query, a role's attribute, a comment or an option. A property belongs to a name, not to an id, so that it means the same before and after a swap. When the catalog answers that a label exists, `CommitLabels` requires each property to have the value that
this execution would assign. Each execution generates other ids and salted passwords, so the commit stores a marker for each of those, and the marked value passes too. A table whose rows are changed must have the label, or be the
table that the first execution left under that name.

The check follows the catalog's answer, on a snapshot that includes it. A check before the commit would miss a first execution that commits meanwhile. Nothing is committed in
either case, so the catalog needs no new rule and no feature level: it ignores markers.

**The first form was too lenient** (commit-190, found by a model tester). It accepted the first execution's value of every property, so a view was not replaced after its table had been swapped.
It also compared only the name of a created object, to let a job retry its `DROP; CREATE` after its `GRANT`. That left a role that should have been created anew a superuser. Such a retry now fails with 42710.

**Labels of 6e1d1183 and earlier** have no such markers. Their loads, row changes and removals are skipped as before, and so is a definition change that would change nothing. The repetition
of a swap or a rebuild fails with 42710 instead of a notice. None is applied twice. A `TRUNCATE` or `DROP PARTITION` under such a label is still skipped after its table has been replaced:
without a marker, nothing shows which table the first execution changed.

**What no evidence decides.** `TRUNCATE; INSERT; TRUNCATE` as three transactions sends what a job sends that is retried after its `INSERT`. The retry must keep its rows, so the second `TRUNCATE` is skipped.

**What could not be deleted.** The inference of keys (`SchemaKeys`, `SourceChecks`) decides whether a transaction is applied, and effects only whether a skipped one succeeds. Stored labels hold
only hashes of those keys, so a key that is no longer computed would let a released label's transaction be applied twice.

**Tests.** The 22 cases of `LabelEffectTest.repetitionFailsAfterItsEffectWasUndone` failed before. Five cases of `LoadLabelTest` had expected success for a skipped `DROP` or rename of a table that was created
later; they now expect 42710. Five of `LabelSourceTest` had recreated the table that they truncate, and now refill it. `TransactionPairTest` repeats each transaction twice: after new rows, where 42710 is a violation, and after its reversal.

**Cost.** 16 bytes per generated value and per label of a transaction that changes definitions. A load stores nothing more.
