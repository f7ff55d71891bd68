# Reusing the arrays of a scan, and what else made operators cheaper

**Problem.** At scale 10 the fleet's query threads needed 570 ms for the mean query, of which scans took 41% ([fleet-at-scale-10.md](fleet-at-scale-10.md)). The aim was to halve that.
A profile had no method above 7%. By our estimate, 15% of its samples were in loops that first wrote to a new array.

**Method.** Three pinned one-core workers with the fleet's heap, `-XX:UseAVX=2` and no TLS, on a shared Xeon. Each scanned as many rows as on the fleet, with the fleet's 10 million customer ids.
Two such clusters shared the cores, and ran each template alternately, one query at a time; all their answers were equal. Figures are the query threads' processor time, the mean of four rounds after a warm-up.
Equal code differed by up to 5%. The script was not kept.

## Result

`9fe01f71` against `12e4d188`, which also has other changes of the same day, at a load average of 30 to 60. The last two columns are from separate runs, and
give the final time over that with one change disabled.

| Template | Before, ms | After | With reuse | With [encoded filters](encoded-filters.md) |
|---|--:|--:|--:|--:|
| `active_customers`, with [bitmaps](distinct-bitmaps.md) | 793 | 502 | 0.82 | 0.97 |
| `top_customers` | 572 | 428 | 0.87 | 0.97 |
| `operator_delays` | 402 | 323 | 0.82 | 1.03 |
| `service_costs` | 386 | 293 | 0.83 | 0.89 |
| `costly_customers` | 254 | 203 | 0.90 | 0.88 |
| `kind_extremes` | 103 | 77 | 0.79 | 0.96 |
| `region_humidity` | 74 | 45 | 0.86 | 0.82 |
| `daily_trend` | 66 | 34 | 0.90 | 0.64 |
| `alarm_counts` | 51 | 35 | 0.92 | 0.84 |
| `weak_gateways` | 26 | 15 | 0.97 | 0.77 |
| A drill-down | 11.5 | 10.1 | | |
| A dashboard | 4.5 | 4.0 | | |
| **The mean query without lookups, times 250/3, by round** | 881 to 927 | 672 to 697 | | |
| The collector, in the same unit, with ten further groupings | 28 | 12 | | |
| The grouping of `top_customers` without its limit | 1,002 | 737 | | |

**The mean query takes a quarter less, not half.** The last line is 78 and 58 ns per scanned row, and `top_customers` 45 and 33.
Of nine other queries on the same tables, a distinct count of sparse pairs was unchanged, and a filtered top-N took 0.88, 1.00 and 1.11 of its time in three runs. The others took 0.39 to 0.93.

The fleet gained less. In one run of `68452ec4` at 150 queries/s, Heavy took 19 s of processor time instead of 22, and the query threads 31% of a core instead of 34. The two runs were on separate fleets.

## Who owns an array

| Option | Verdict |
|---|---|
| Reference counts on vectors | Not built. Every operator would have to release its input, and a mistake gives wrong results |
| A thread-local arena for all allocations | Not built. Results that are cached per dictionary use the same gathers |
| A static property of the plan | Not built. A partial aggregate retains its input only while it is bypassed |
| **Each stage reports its `InputUse` per batch** | The default is `RETAINED`, so a new operator is safe. The scan reuses its arrays only if no stage has retained them |

A gather copies numbers, but shares a dictionary or the elements of a list, which may be an input array. `InputUse.ofKeptRows` covers that.
To look for mistakes, we once ran the SQL logic tests and four query suites with every pooled array too long, and overwritten when recycled. That found a bulk read of PLAIN pages that used the array's length.

## Smaller changes

| Change | Time over that before |
|---|---|
| Constant integers stay constant in partition buffers, and final tables reserve 2,048 spare groups instead of 8,192 | 0.86 for the grouping without a limit |
| Joins on a bitmap compute offsets per block, and test 64 serial keys per word | 0.93 for both heavy joins |
| A frozen table's slot holds the rest of a bijective hash, so a lookup is one read | Not isolated; its share of `top_customers` went from 15 to 13% |
| Sums skip overflow checks under a running bound; extremes of large groups branch; four deltas per load; uncompressed pages are not copied | Not isolated |

## What did not help

- Read buffers kept per thread from query to query. Their allocation left the profile, but the copy into them rose from 1.0 to 1.6%, and dashboards took 0.95 to 1.05 of their time. Removed.
- `-XX:LoopUnrollLimit=200`: 0.96 to 1.02.

## What bounds it

In isolation, each scalar pass takes 0.33 to 0.75 ns per row at best, and up to twice that on the busy machine. A sweep needs five to ten passes, and takes 2.5 to 12 ns per row.
Delta decoding with its gather has 10% of the profile, and opening, reading and verifying files 9%. No other method has over 3.5%.
Another halving would need SIMD for unpacking and selection, which C2 does not generate and [the Vector API](architecture.md#no-generated-code-and-no-vector-api) offers only at the price of a slow start.

Not built: reuse of the arrays of joins, exchanges and bypassed rows; states beside keys; and one partitioning for the exchange and the final aggregate.

## Page buffers

A one-row lookup allocated 691 KB in its scan: 286 KB of windows, 159 KB of selections, 149 KB for the values of the filter's column, and 49 KB for offset indexes.
A scan that read one text value in 5,000 allocated every page of that column.

| Option | Verdict |
|---|---|
| Extend `InputUse` to the bytes of text | Not built. A gather shares them, so every stage that reports `COPIED` would need an audit. A prototype without one had answered wrongly |
| **A column that only the filter reads has its own pool, and its text pages share one array** | No operator sees those vectors, so no rule is needed |
| **A text page of which at most an eighth is selected goes to that array too, and the selected values are copied** | A retained batch no longer keeps a whole page reachable |
| Buffers per thread | Not built again, since a short query may come to run on a session's virtual thread |
| **Two `ScanBuffers` per processor, for scans of up to eight files** | Each keeps at most 2 MiB. Other scans allocate as before |

One worker, against the parent commit, alternately; the median of seven rounds. [simd-kernels.md](simd-kernels.md) has the method.

| Query | Allocated by the scan, KB | Time of the query threads, after over before |
|---|---|--:|
| One shipment by id | 506 to 39 | 0.98 |
| One customer by id, with a text column | 636 to 48 | 0.82 |
| `LIKE` on 12 million codes | 336,900 to 175,600 | 0.97 |
| The codes of one lane in 5,000 | 167,700 to 4,600 | 0.98 |

So the allocation is gone, but the time changed by little more than its noise: decompression has most of it. The collector's part was not measured.
Text that is an output of a dense selection still takes a new array per page, and `starts` and `lengths` are not pooled.
