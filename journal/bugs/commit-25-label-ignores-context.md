# commit-25: a label hid a transaction that differed in a temporary view, a setting or its role

**Found by** a model tester of the fix of commit-11. The second transaction was skipped with a notice.

**Cause, fix, tests and cost.** See [commit-24](commit-24-removal-repeated-under-label.md). `label_hides_other_transaction.py` passes.
