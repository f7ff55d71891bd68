# security-2: an oversized password verifier took all workers down

**Found by** a model tester of access control, with a salt of 28 MB.

**Cause.** A role could store a verifier of any size, and each pending login copied its salt.

**Fix.** A password or verifier may have 4,096 characters and a million iterations; more is error 54000. A longer verifier that
is already stored permits no login and is not parsed, and the next `ALTER ROLE` of the role's attributes removes it. A stored
verifier with more iterations still works. Web logins, which hash on the server, use a separate permit for verifiers with more
than the default iterations, so those cannot delay the others.

**Tests.** `ScramVerifierTest`, which failed before the fix, and `LoginTest.refusesAnOversizedVerifier`.

**Cost.** A role whose stored verifier has over 4,096 characters needs a new password.
