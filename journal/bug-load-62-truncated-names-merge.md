# load-62: columns whose names share 63 bytes become one (open)

**Found by** a model tester of the operator's tools.

Commit `1370f08d` has the cause, a fix and its test. It was reverted because no full CI run had covered it, not for a known defect.
