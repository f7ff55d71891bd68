# security-842: one wrong clock erased the audit log and the query history

**Found by** a model tester of the operator's tools.

**Cause, fix and cost** are those of [commit-703](commit-703-retention-trusts-one-clock.md): expiry accepted one worker's clock while no peer answered.

**Test.** `LogExpiryTest`. The tester's script passes.
