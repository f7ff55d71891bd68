# security-9: guesses across user names were not delayed

**Found by** a model reviewer of the code. One host could try three passwords for each of many users without a delay, and failures for 20,000 other names reset a delay.

**Cause.** `LoginThrottle` counted by pair of user and host, and evicted the oldest pair.

**Fix.** It keeps an entry per host, with at most 20 failing names. Further names share one delay, so they neither escape it nor evict anything. The right password of a user
who has logged in from the host is exempt, or one guesser behind a connection pool would lock out everybody. A first version exempted the name, and a model tester
showed that the delay then revealed which names exist.

**Test.** `LoginThrottleTest`, whose two new cases failed before the fix.

**Cost.** While a host guesses, the first login of another user from that host is delayed or refused.
