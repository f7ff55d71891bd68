# security-1486: a session outlives its token (open)

**Found by** a model reviewer of the promises. The manual stated it as a limit.

**Symptom.** A session of an external user keeps working after its token has expired, and after the provider has removed the user.

**Why it stays.** A worker could end each session at its token's expiry, so this is a conflict of two promises and no impossibility.
The protocol carries a credential only at the login. A user whom the provider has removed, and one whose client has a renewed token, therefore send the same messages on an open session. The worker verifies a token by the issuer's
keys, which are equal for both too. It must end both sessions or neither.

Ending both fails each pooled connection, transaction and load that lasts longer than a token, often minutes. It also ends all sessions during an outage of the provider. The manual of 0.5 promises the opposite of both.
A setting for a maximum age of sessions would leave the choice to the operator. That is a feature, and was not built.

**Test.** `SingleSignOnTest.sessionEndsWithItsToken`, an expected failure.
