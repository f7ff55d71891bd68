# commit-26: concurrent removals under one label failed with 42710

**Found by** a model tester of the fix of commit-10, which had caused it. 29 of 40 concurrent `DROP PARTITION`s failed.

**Cause, fix, tests and cost.** See [commit-24](commit-24-removal-repeated-under-label.md). `concurrent_labelled_removals_conflict.py` passes.
