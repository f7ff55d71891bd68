# security-714: tokens of the type `application/at+jwt` were refused

**Found by** a model tester of access control.

**Symptom.** RFC 9068 requires both spellings. The refusal also quoted the token's type, so a client without a login could put its text into the audit log, which is a part of security-718.

**Cause.** The library compares types literally.

**Fix.** The check accepts the prefix `application/`, and its message quotes nothing.

**Cost.** None.

**Test.** `SingleSignOnTest.typeOfATokenMayBeAFullMediaType`.
