# runtime-34: a disk with 12 s per system call counts as blocked (open)

**Found by** a model tester of the disk fixes.

Commit `c88d7cb3` has the cause, a fix and its test. It was reverted because no full CI run had covered it, not for a known defect.
