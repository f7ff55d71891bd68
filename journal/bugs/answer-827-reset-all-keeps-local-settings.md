# answer-827: `RESET ALL` keeps the values of `SET LOCAL`

**Found by** a model tester of clients and connectors, at commit 41c27de6.

**Symptom.** After `SET LOCAL` and `RESET ALL`, the rest of the transaction still uses the local `search_path`, time zone or custom setting. PostgreSQL resets them.

**Cause.** `SessionSettings.resetAllExceptRole` kept all local values, among which are the transaction's modes.

**Fix.** It keeps only the local role and the two transaction modes. That costs nothing.

**Test.** `KnownClientBugsTest#resetAllResetsLocalValues`, which was a known failure.
