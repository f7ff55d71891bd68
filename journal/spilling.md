# Spilling

This entry describes the design as the code has it. The alternatives were not measured.

**Problem.** The pool's only reaction to pressure was to fail the largest query. On four workers with 1 GB heaps, `ORDER BY` over
3 million rows failed.

**Revocation cannot deadlock.** Stored rows hold revocable memory. The pool revokes the largest reservations above 80% of a limit, and
writers wait only for that, which needs the local disk and no other query or node. Starting below the limit lets the writes overlap with work.

**Working sets never wait.** A step over spilled rows, such as the hash table of one partition, asks for memory and adapts to what it
gets, down to 2 MiB. Waiting for another query's memory while holding one's own could deadlock across workers.

**Skew.** Hashing again does not divide one key. Each operator therefore has a last step that does not depend on hashing: a block
nested loop for joins, an external sort for a huge group, and paged evaluation for a huge window partition.

**Testing.** `spill-threshold` makes operators spill above a tiny size although memory is free, so that small inputs, and the random
queries against PostgreSQL, take the spilling paths.
