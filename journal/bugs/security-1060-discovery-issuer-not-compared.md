# security-1060: the keys of another issuer verified tokens

**Found by** a model tester of access control, as a lead from reading the code.

**Symptom.** A discovery document that named another issuer was accepted, and its keys verified tokens with the configured issuer's name.

**Cause.** Only `jwks_uri` was read. OpenID Connect Discovery requires the comparison.

**Fix.** A different `issuer` fails the login with 57P03, and the worker logs both values. A document without one is still accepted, as by 0.5.

**Cost.** A provider whose tokens and document name different issuers can no longer be used.

**Test.** `SingleSignOnTest.configurationOfAnotherIssuerIsRefused`, which failed before the fix.
