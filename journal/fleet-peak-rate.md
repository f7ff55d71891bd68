# The peak rate and the live mix on 250 machines

**Questions that one machine leaves open.**

1. Does the fleet hold 1,200 queries/s at scale 1, and where does a core go at that rate? A [slice](slices.md) has neither 5,000 instances per sweep nor 12,000 tables.
2. What do 500 tracking lookups and 50 to 200 commits a second cost, when each reaches up to 250 workers?
3. At scale 10, does the live mix hold, also through continuous loss of workers, slow disks and a rolling upgrade?

Each depends on the width, so a smaller fleet does not answer them. A rehearsal on nine machines tests the scripts.
