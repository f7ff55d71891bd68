# Runs on 64 machines

## The three scheduling changes and the first kernels

**Questions that one machine cannot answer.** Hot-file copies apply from 16 workers and shedding from 40, and 32 cores hold six workers of four.

1. Does the backlog of heavy queries at 600 queries/s disappear with admission by memory, on machines of unequal speed?
2. What is the highest rate now, and what do the machines do at that rate?
3. Do backup scans without a price shorten the tail at 60 queries/s, and does repeated work stay small?

`quarter` is the smallest configuration with 40 workers or more that has a fleet worker's rows. A rehearsal on eight machines comes first.
