# security-709: a refused LDAP login confirmed the password

**Found by** a model tester of access control.

**Symptom.** A user who was `NOLOGIN` or in no mapped group got another message for the right password than for a wrong one, and no delay.

**Cause.** Those refusals came after the throttle had counted a success, and had their own SQLSTATE.

**Fix.** Every refusal after the provider's answer is 28P01, and counts as a failure. That includes a reserved name and a role with members. The audit log has the reason.

**Cost.** Such a user must ask an administrator for the reason.

**Test.** `SingleSignOnTest.refusalDoesNotShowWhetherThePasswordWasRight`. Four assertions of that class expected the former errors.
