# security-1900: the scan limit refused a small lookup under a policy

**Found by** a model tester of the attempt at [security-1641](security-1641-insert-grant-lifts-scan-limit.md#an-attempt-at-the-remainder), which had caused it. No release has it.

**Symptom.** A lookup of a hashed sort key, whose 100 rows were in one of 100 partitions, failed with 53400 under a limit of 10 MB. It reads 0.8 of 70 MB.

**Cause.** The estimate took each matching row to be in another file. Bounds cannot tell that from a key whose rows are together.

**Fix.** The attempt was reverted. A refused valid query is worse than a scan that exceeds its limit.

**Test.** None is left with the code. The finder's script passes on the code before the attempt.

**Cost.** security-1641 stays open in all its forms.
