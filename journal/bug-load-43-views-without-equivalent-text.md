# load-43: three rare kinds of view do not restore from a dump (open)

**Found by** model testers of the fix of [load-33](bug-load-33-dump-changes-view-rows.md), as its remainder. In `6b86ebf` they restored with other rows.

**Symptom.** The definition of such a view starts with a message that makes its restore fail. All other objects of the dump restore. `docs/statements.md` names the three kinds.

**Cause.** `ViewPrinter` edits the stored text, and none of its five styles has the meaning of these views.

**Tried.** The styles `ALIASED` and `MIXED`, which cover the other views of whole rows. A printer of plans would cover all of them, and was not built.

**Test.** `ViewRowFieldTest.definitionThatListsTheFieldsOfAnotherViewRestores`, which is expected to fail.
