# security-1201: the removal of a worker lost a segment that had been set aside

**Found by** a model tester of the fix of [operations-1023](operations-1023-unreadable-segment-stops-log.md), which had caused it. No release has it.

**Symptom.** A segment of audit records was unreadable for a while, and then readable again. Its worker was removed within 10 minutes, and the records were lost without a warning.

**Cause.** Such a segment was tried only every 10 minutes, and the handover did not know of it.

**Fix.** The handover tries it at once, and warns if it is still unreadable.

**Test.** `LogRecorderTest.unreadableSegmentIsSkippedAndServedOnceItIsReadable`, whose new assertions were written with the fix.

**Cost.** None.
