# commit-29: UNDROP conflicted with a drop in another schema

**Found by** a model tester of the fix of commit-3, which had caused it.

**Cause, fix and test.** See [commit-28](commit-28-replaced-relation.md). `undrop_conflicts_with_other_schema.py` passes.
