# security-8: one guesser blocked all web logins of a worker

**Found by** a model tester of access control. A client with 128 wrong web logins in flight made every other web login on that worker fail with 503.

**Cause.** A delayed attempt holds one of the worker's 128 login permits while it waits.

**Fix.** One host gets at most 32 of them.

**Test.** `LoginGuessTest`, which fails without that limit.

**Cost.** A proxy in front of the web page counts as one host.
