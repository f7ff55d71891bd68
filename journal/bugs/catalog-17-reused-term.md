# catalog-17: a Raft term was used again after a clock step

**Found by** a model tester who followed the leads of earlier reports, in 1 of 4 runs.

**Symptom.** The clock was set back an hour, and two replicas started twice from the same old disks. Both times they chose the same term, and the third replica
took other entries of that term for its own.

**Cause.** A replica that may have forgotten a term jumps to the time in milliseconds, or by 1,000 if that is higher. With a clock behind the term, the sum is the same every time.

**Fix.** If the clock is more than 10 s behind the term, the jump also adds the time modulo 1,000,000. Two such jumps are then equal only by a coincidence of milliseconds.
A random offset in every jump was rejected: later jumps would often get lower terms, and intact logs would be set aside.

**Test.** `VotingGuardTest.jumpsFromTheSameOldDisksGiveDifferentTermsIfTheClockIsBehind`, which failed before the fix.

**Original script.** `clock_step_reuses_raft_term.py` exited with 0 in five of five runs, which is only moderate evidence: it had failed in 1 of 4.

**Cost.** None with a right clock.
