# security-718: three small gaps of the audit log and of limits

**Found by** a model tester of access control.

**Symptom.** A client without a login could put text into the audit log through a token's `typ`. A denial of a `regclass` parameter at Bind had no record. A manager could lift a `CONNECTION LIMIT`, which docs/memory.md reserved for superusers.

**Cause.** The library's message quoted the type. At Bind no statement has begun that records errors. The two pages contradicted each other.

**Fix.** The first is fixed with [security-714](security-714-full-media-type-refused.md). The session records a denial of a parameter's conversion.
The third was a stale page: docs/security.md and PostgreSQL allow it, and a manager can also create a role without a limit, so a refusal would protect nothing.

**Cost.** None.

**Test.** `SingleSignOnTest.typeOfATokenMayBeAFullMediaType` and `AccessPathTest.denialOfAParameterIsAudited`.
