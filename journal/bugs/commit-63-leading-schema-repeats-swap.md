# commit-63: a labelled swap was applied again beside a drop from a new leading schema

**Found by** a model tester of the fix of [commit-61](commit-61-shared-statement-refuses-other-schema.md), as its regression.

**Symptom.** `DROP TABLE IF EXISTS scratch` and a swap of tables in `public` committed with `search_path = public`. With `work, public`, where `work.scratch` existed, they committed again, which undid the swap.

**Cause.** The markers of [commit-58](commit-58-conditional-swap-under-longer-path.md) took the second execution for the run of a script on a further schema, beside shared tables.

**Fix.** A third marker records each schema in which the transaction renames a relation or a column. A later execution that renames in such a schema fails with 42710.
Restoring the label that commit-61 had removed would have missed a swap with `IF EXISTS`.

**Limit.** With a shared `TRUNCATE` in place of the swap, the second execution is exactly the script of commit-61, which must be applied. `docs/statements.md` says so.

**Test.** The three cases of `LoadLabelTest.swapIsNotRepeatedBesideADropFromANewLeadingSchema` failed before the fix. The tester's script passes, and so does that of commit-61.

**Cost.** 16 bytes per such schema. A script with `IF EXISTS` that renames a shared relation in each of its runs needs a label per schema.
