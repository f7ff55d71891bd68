# commit-1422: a labelled `ADD PRIMARY KEY` was skipped although the key had been dropped

**Found by** a model developer, while removing the remaining defaults from the switches on changes.

**Symptom.** Under one label, `ADD PRIMARY KEY`, `DROP CONSTRAINT` and `ADD PRIMARY KEY` were all acknowledged. The table had no key, and took duplicates. The reverse order kept a key that the client had dropped.

**Cause.** `Effect` had no case for `SetPrimaryKey`, and its default meant no effect. The description of a new table lacked the key too.

**Fix.** The name and the column names of the key are an effect, so the last statement fails with 42710. Labels store no such effect, so those of earlier releases are covered.

`Change` now has groups that a switch can name as a whole. `SourceLayoutTest` reads the compiled classes, and rejects a default in any switch on a statement or change unless it is listed with the reason why it is safe.
It rejects one in three switches on plan nodes too: those that list and rewrite a node's expressions, and that of the query cache. The other switches on plan nodes were not changed.

**Test.** Four cases of `LabelEffectTest.repetitionFailsAfterItsEffectWasUndone` failed before the fix. Three true repetitions with keys are still skipped.

**Cost.** None.
