# security-9: guesses across user names are not delayed (open)

**Found by** a model reviewer of the code.

**Symptom.** One host can try three passwords for each of many users without a delay, and failures for 20,000 other names reset a delay.

**Cause.** `LoginThrottle` counts by pair of user and host, and evicts the oldest pair.

**Not attempted.**

**Test.** `OpenAccessBugsTest`, marked as intermittent since it measures time.
