# commit-8: a COMMIT that failed with a definite error took effect

**Found by** a model tester of the catalog.

**Symptom.** A coordinator was paused after it had sent `DROP TABLE`. The leader rejected the commit because of a view. The view was
dropped, and the leader changed. The coordinator sent a second copy to the new leader, which applied it, and then reported 2BP01.

**Cause.** The catalog records a rejection only for a copy that is marked as a retry. `CommitAttempt` reported the rejection of any copy.

**Fix.** A rejection is the outcome only if it is that of a retry, or of the only undecided copy. Otherwise it only decides its own
copy. `CommitProcessor` is unchanged, because recording more rejections would change the replay of old logs.

Reading the same path showed two more ways to a second outcome, both after the loss of a catalog disk. Neither was reproduced.

- The recorded rejection of a retry could be lost, and an earlier copy recovered from a worker. The leader now answers such a rejection only
  when a majority of the witnesses has it.
- The search for an earlier copy stops at the sender's version, which can be ahead of a recovered catalog. The sender now uses the
  lowest version that any addressed leader has shown it.

**Test.** `CommitOutcomeSimulationTest` delays commits and their responses, breaks their connections, changes leaders, and compares each
outcome with a replay of the log. With the earlier behavior (`REJECTION_COVERS_ALL_COPIES` disabled) it finds a failed commit in the log.
The copies come from the worker's own resending; the transport never duplicates a message.

**Original script.** `failed_commit_takes_effect_after_failover.py` exits with 0.

**Cost.** None without a failover.
