# security-860: a wider column type changes the rows of a policy

**Found by** a model that took each kind of definition through each change of its objects.

**Symptom.** After `ALTER ... TYPE numeric(12,2)` of an integer, the policy `kg / 10 <> 1` admitted 15. A policy that passed the column to a SQL function failed all its readers.

**Cause.** A policy is analyzed at each use, with the current types. Only views blocked a change of type.

**Fix.** `PolicyTypes` analyzes each policy of the column before and after the change, also for the refresh of an external table. It refuses with 0A000 if the policy no longer analyzes, or if a
call or a cast to text gets other operand types. Integer widths do not count. The commit verifies that no policy was added meanwhile.

**Rejected.** Refusing every column of a policy, as PostgreSQL does, would stop the refresh of an external table whose key grew to `bigint`, under a plain comparison.

**Cost.** Some harmless changes are refused, such as to `numeric` under `kg * 2 > 10`.

**Limit.** [security-922](security-922-retype-check-misses.md) has what this first check missed.

**Test.** `StoredDefinitionTest.changeThatWouldBreakADefinitionIsRefused` and `concurrentChangesDoNotBothCommit`.
