# catalog-42: a witness with a superseded commit never confirmed a later leader's epoch

**Found by** a model developer, by reading, and shown in the simulation. The fix of [catalog-4](catalog-4-query-sees-lost-commit.md) caused it, and no release had it.

**Symptom.** One of three witnesses was down with an unacknowledged commit, which a recovery lost. The cluster took more commits. Then a second witness and the leader failed, and the first witness returned.
Writes kept failing although two of three witnesses ran, and the leader started a new epoch every few seconds.

**Cause.** A worker keeps a superseded commit while the leader's epoch is provisional, since that leader may still adopt it. This leader had later commits and could not, and its epoch needed that witness.

**Fix.** The worker waits only if its state has every commit of the leader. Otherwise a majority has confirmed an epoch without its commit, which was therefore never stable.

**Test.** `LostEpochSimulationTest.witnessWithASupersededCommitConfirmsTheEpochOfALaterLeader`, which failed before the fix.

**Cost.** None.
