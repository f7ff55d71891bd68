# answer-25: CREATE OR REPLACE VIEW refused another scale of a computed numeric

**Found by** a model tester of answers. Replacing `sum(price * 1.19)` by `sum(price * 1.2)` failed with 42P16; PostgreSQL accepts it.

**Cause.** A view stores the precision and scale that the analyzer derives, and the catalog required equal types.

**Fix.** From feature level 4, a `numeric` column may change both if no other view uses it.

**What stays.** A dependent view stores its own types, and would round. The error then names that view; `docs/statements.md` states the limit.

**Test.** `DefinitionTest.replacementChangesTheScaleOfAViewColumnThatNoViewUses` fails without the fix. The tester's script passes.

**Cost.** A declared scale may change too, which PostgreSQL refuses. As after any change of a type, other sessions lose their temporary views on that column.
