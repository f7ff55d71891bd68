# Scale 10 on 250 machines

**Questions that one machine leaves open.** A [slice](slices.md) has 15 peers per worker, equal processors and no disk reads, and no latency of it has been compared
with the fleet's on equal code.

1. At which rate does the fleet hold a p99 of 2 s at scale 10, after the changes of [heavy-queries.md](heavy-queries.md)?
2. Where does a worker's processor time go at a width of 250, and which waits make the slowest queries slow?
3. What do fewer streams per shuffle gain? A slice has 240 of them, and the fleet 55,000.

Each depends on the width, so a smaller fleet does not answer them.
