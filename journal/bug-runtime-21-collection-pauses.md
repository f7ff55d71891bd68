# runtime-21: a long garbage collection gets a worker declared dead

**Found by** earlier measurements: [failure-detection.md](failure-detection.md) and [memory-budget.md](memory-budget.md). **Not changed.**

**Symptom.** Collections that touch new pages of a virtual machine took up to 3.6 s, against a threshold of 4.5 s.

**Cause.** From outside, such a pause is a freeze. The worker is declared dead, its queries are retried, and it rejoins.

No fix was attempted. A higher threshold would delay the detection of real freezes, and touching the whole heap at start would
take its memory for good; `docs/memory.md` leaves that choice to the operator. `CollectionPauseTest` is marked as intermittent, since the pause
depends on the host.
