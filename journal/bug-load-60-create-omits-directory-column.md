# load-60: a table that is created from one partition lacks its key (open)

**Found by** a model tester of the operator's tools.

Commit `1370f08d` has the cause, a fix and its test. It was reverted because no full CI run had covered it, not for a known defect.
