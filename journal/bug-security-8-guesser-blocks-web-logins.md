# security-8: one guesser blocks all web logins of a worker (open)

**Found by** a model tester of access control.

**Symptom.** A client with 128 wrong web logins in flight makes every other web login on that worker fail with 503.

**Cause.** A delayed attempt holds one of the worker's 128 login permits while it waits.

**Not attempted.**

**Test.** `OpenAccessBugsTest`, marked as intermittent.
