# security-1486: a session outlives its token

**Found by** a model reviewer of the promises. The manual stated it as a limit.

**Symptom.** A session of an external user keeps working after its token has expired, and after the provider has removed the user.

**Why 0.6 kept it.** The protocol carries a credential only at the login, so a removed user and one with a renewed token look the same. Ending both seemed to fail every pool, every long load,
and all sessions in an outage of the provider. That overlooked that a drain already ends sessions without harm, and that the directory can be asked without the user's password.

**Fix.** A login comes with a `LoginCheck`, which a virtual thread of the connection repeats. When it fails, the connection ends with 57P01 as soon as it is idle outside a transaction. `nyala load` is one transaction.
A web login runs the check at each request.

- A token's session ends `external-session-grace` after the expiry. The default of 30 minutes is the lifetime of a connection in HikariCP, so such a pool sees no error.
- A worker searches the directory once a minute for each user with a session. Only the answer that the entry is gone ends sessions; an outage does not.

**What remains.** A transaction that never ends keeps its access. A locked account that still has its entry is not detected, since each server marks it differently.

**Test.** `ExternalSessionTest.sessionEndsWithItsToken` and `sessionEndsWhenTheDirectoryRemovesItsUser`.
