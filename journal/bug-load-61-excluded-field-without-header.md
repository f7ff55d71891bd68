# load-61: an excluded field of a file without a header is stored in the next column (open)

**Found by** a model tester of the operator's tools.

Commit `1370f08d` has the cause, a fix and its test. It was reverted because no full CI run had covered it, not for a known defect.
