# Joins of two large tables: file bounds or hash buckets

**Problem.** On 250 one-core machines the join of all shipments with their events took 143 to 175 s of processor time. Both
tables were shuffled, so every row was hashed, copied and sent, over a stream for each pair of sender and receiver.

## The two designs

**Routing by file bounds.** One input stays where it is scanned. After it has assigned the files, the scheduler intersects the
key ranges of the sending and the receiving nodes, and gives each sender only its own receivers and their ranges. Each attempt
has its own routes. A backup scan gets those of the node that it replaces, so receivers check their file tallies as before.

**Hash buckets** (commits `388dbc6` and `d869db94`, both removed). Both tables have a partition column with the key modulo the
bucket count, the files of one bucket have the same replicas, and one fragment scans and joins both. The prototype placed only
imported files, and queries had to name the bucket column.

31 days of the freight data at scale 1 (22 and 43 million rows), 12 one-thread workers, a shared machine at a load of about 70.
Processor time in ms from `EXPLAIN ANALYZE`, which leaves out the network threads; medians of 7 alternating runs, with equal answers:

| Query | Shuffle | Bounds | 12 buckets | 240 buckets |
|---|---|---|---|---|
| All shipments and events | 2,766 | 1,776 | 2,056 | 2,611 |
| Heavy, `service_costs` | 2,626 | 1,617 | 1,159 | 1,795 |
| Heavy, `costly_customers` | 1,859 | 1,236 | 1,076 | 1,937 |
| Drill-down, `carrier_delays` | 137 | 82 | 81 | 148 |
| Drill-down, `affected_customers` | 152 | 94 | 100 | 153 |
| Drill-down, `lane_ranking` | 133 | 102 | 94 | 151 |
| Drill-down, `running_cost` | 94 | 69 | 53 | 109 |
| Drill-down, `customer_operators` | 84 | 80 | 90 | 159 |

**Bounds were kept.** Few buckets are level with them or up to 28% better, but confine every join to that many workers. A cluster
of 250 needs about as many buckets. A day's files then have under 3,000 shipments each, every drill-down needs all workers, and all
eight queries lose to the bounds. Buckets also need a declaration and a rewrite, and serve one key per table. They would win for keys that
are not clustered, which still get a shuffle.

The first bucket version took 6,198 ms for the full join. It hashed the bucket column as a second key and used 5 of 12 workers, so
that comparison was discarded.

## Decisions

- **Either input may be sent.** Sending the build side keeps the runtime filter at the probe scan, and is a broadcast to few nodes.
  Sending the probe side builds each row once. The freight queries use both directions.
- **Skew.** Bounds show nothing of the distribution inside a file. If a sending file intersects more than half of the receiving
  files, all its rows are assumed to go to one of them. Otherwise a fact table with a Zipf key would be sent to the first file of its dimension.
- **Paged bitmaps.** A node's files cover a few runs of a range of 1.5 billion ids, too wide for the join's bitmap, which would have
  left a hash table. The bitmap now omits pages without keys. Both the shuffle and the bounds above have it; it was not measured alone.
- **Unmatched rows** of an outer join go to any one receiver, since they have no partner anywhere.
- **Planning** of the full join at scale 1, with 12,115 files and only C1 code, took 104 ms against 4 without the rule. Caching the
  estimate and searching arrays gave 40 ms. The Heavy and Drill-down queries take as long as without the rule.

## On one-core machines

On 120 machines at scale 0.48, the full join took 19.5 to 20.5 s of processor time and 1.0 to 1.3 s in three runs. With both rules
off it took 61.7 s and 2.65 s, in one run.

## Data written after tuning

6 million invoices and 18 million payments, written by SQL, with 2% NULL keys and 1% of the rows up to nine days late. Same
cluster; medians of 4 runs, processor time in ms:

| Query | Rules off | Rules on |
|---|---|---|
| Inner join | 1,251 | 880 |
| Left join, grouped by the key | 1,944 | 1,521 |
| Full join | 1,051 | 862 |
| Anti join | 486 | 350 |
| Join, and a window by the key | 2,593 | 2,266 |

With 70% of the keys in one file, or with an unclustered table in the join, the planner kept the shuffle.

## After upserts

On 250 machines, 385 queries were planned again between the live mix and the next round of compaction. An upsert adds a small file to each of its partitions, with the key range of the whole partition, and each pair of overlapping files counted as a stream.
Routing then lost to a broadcast of `customer_id = N`, which is estimated at one row. The most frequent customers have more than the row limit of 150,000, which a routed join divides among its workers.

`freight plans --configuration fleet --scale 10 --skip-old-days --upserts 20` reproduces the plans. For the queries that read the upserted days:

| | `b926d8f4` | Now |
|---|---|---|
| `customer_operators` broadcasts, to 160 workers | 11 of 11 | 0 of 11 |
| `carrier_delays` shuffles | 5 of 17 | 0 of 17 |
| `affected_customers` shuffles | 4 of 13 | 4 of 13 |

- The streams of a small file pass through relays, so it counts with the square root of its overlaps. With only this change and 60 upserts, 15 of 42 `customer_operators` still broadcast.
- Against a route, a broadcast to 16 or more workers is charged for at least 0.2% of its scanned rows, up to 50,000. The value is a third of what a Zipf column of 10 million values gives a filter on the value of a random row.

Frequent-value statistics would be exact, but need a new format. The routed joins still have five to six times the streams of a compacted table. No query was timed at this width.

## Wrong guesses

- The first oracle ran on three workers, each of which holds every file, so the scheduler had no reason to use a second node. It
  passed although a full join could send a row to two nodes. A planner test found that. The oracle now has seven workers, and counts only
  queries with several senders.
- Routing was first required to cost 25% less than a shuffle, which refused outer joins that send the same rows over far fewer streams.

## What bounds it

About 27 ns per scanned row remain. In a profile of one worker, the join's build and probe take a third, encoding and decoding
the sent rows a fifth, and the rest is the scans and the aggregate. Sending column chunks as they are stored would save that fifth, and was
not built. Nor was preferring the replica of a sending file on the worker that needs its rows, which few workers of a large cluster have.
