# Joins on unique dense keys

**Problem.** A large build side was concatenated by column, and then read twice for its index. A probe followed the key's bit, its head and the row, and each later operator read the build columns at random.
The table needed a grant of 48 bytes per row beside the rows.

**Design.** From 65,536 rows, a join on one integer key without a condition first tries a `PackedJoinTable`. One pass measures the batches. The other columns become one
31-bit code, with the encoder of [dense aggregation](dense-aggregation.md), which is stored at the key's offset or, below a density of a quarter, at its rank. The rows are then dropped.
Semi and anti joins keep only the bitmap, also with repeated keys. A repeated key in another join, or a wider payload, leads to the general table. The first 1,024 keys and the size of the range reveal most repeats early.

| Option | Verdict |
|---|---|
| Packing in the sink, without retaining batches | Needs the ranges in advance, and has no way back when a key repeats |
| Packing small tables too | Their columns leave as dictionaries, whose entries later operators evaluate once |
| Pooled arrays | Not built. Allocating the index took 0.6 of the mean query's 419 ms |
| A bitmap of up to 8,192 bits per row, not 1,024 | Built, up to 4 MiB, beyond which a Bloom filter has fewer cache misses. A bitmap above the join's grant takes at most half a buffer; before, it could exceed the query's limit |

The method is that of [dense aggregation](dense-aggregation.md), in which unchanged code gave 0.98 to 1.08.

| Query | Mechanism | ns per row, before / after | Ratio |
|---|---|--:|--:|
| `customer_operators` | Sparser bitmap | 7.4 / 4.8 | 0.65 |
| `service_costs` | Packed table | 10.4 / 9.9 | 0.94 |
| `carrier_delays` | | 8.1 / 7.3 | 0.90 |
| `running_cost` | | 3.8 / 3.5 | 0.92 |
| `lane_ranking`, also with a dense aggregation | | 5.6 / 5.2 | 0.92 |
| A left join to 5 million rows, with random probes | | 61 / 48 | 0.79 |
| An anti join of 10 million rows | Bitmap only | 26 / 18 | 0.71 |
| `mode_mix` and `segment_revenue` | No bit test while rows match | | 1.00 and 0.99 |

What remains is spread over many loops of about 1 ns: the runtime filter and the probe each compute the offsets, and the build side's keys cross the exchange as 64-bit values.
