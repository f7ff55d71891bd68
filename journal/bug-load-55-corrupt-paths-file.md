# load-55: a removed worker's corrupt `paths` file fails imports (open)

**Found by** a model developer.

Commit `174777cb` has the cause, a fix and its test. It was reverted because no full CI run had covered it, not for a known defect.
