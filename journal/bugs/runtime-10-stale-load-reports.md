# runtime-10: an idle cluster refused reads after a pause of the health service

**Found by** a model tester of large clusters.

**Cause.** Workers kept the last load figures that the health service had sent, for as long as no newer ones came. A pause right
after a burst so froze every worker at "overloaded". After the pause, the service sent the old figures again.

**Fix.** The figures expire on a worker 2.5 s after it received them, and the service repeats them while they are not zero. The
service forgets the figures that it holds when it detects its own pause.

**Test.** `MembershipSimulationTest`.

**Cost.** Without the health service, a coordinator knows only its own load after 2.5 s. Each worker still enforces its own limits.
