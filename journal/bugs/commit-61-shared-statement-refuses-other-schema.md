# commit-61: a labelled script with `IF EXISTS` and a statement on a shared table was refused for its second schema

**Found by** a model tester of runbooks, as a regression of [commit-57](commit-57-search-path-repeats-swap.md). It was in no release.

**Symptom.** `ALTER TABLE IF EXISTS orders ...; COMMENT ON TABLE public.version ...` committed with `search_path = north`, and failed with 42710 with `search_path = south`.

**Cause.** One label had the schemas of the statements without `IF EXISTS` as its key, here `public` for both.

**Fix.** From feature level 3 the markers of [commit-58](commit-58-conditional-swap-under-longer-path.md) replace that label. They see that `south` is a further target.

**Test.** Two cases of `LoadLabelTest.scriptWithConditionalStatementsIsAppliedOnceToEachSchema` fail without the fix. The tester's script passes.

**Cost.** That of commit-58. Until every node is upgraded there are no markers, so that label stays, and such a job needs a label per schema.
