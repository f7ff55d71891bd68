# The figures of release 0.5 on 250 machines

**Questions that [the former runs](fleet-peak-rate.md) leave open.** Each depends on the width of queries or on the number of writers, so a smaller fleet does not answer it.

1. Does scale 10, with all days, hold 100 queries/s?
2. What do rollups gain, and what does a greedy role cost the others?
3. How many commits does the query history of 250 workers add?
4. Do overload and a rolling restart by the documented procedure meet their limits?

**Set-up.** As in [fleet-peak-rate.md](fleet-peak-rate.md), except that a session now reconnects to a random worker.
