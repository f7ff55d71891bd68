# Relays for the small streams of a wide exchange

**Problem.** Each pair of sender and receiver costs a frame and an acknowledgement, however few rows it has. At scale 10 on 250 workers the mean query had 685 streams, and
the fleet sent 2,200 packets per query. Most streams are nearly empty for reasons that no estimate shows: a top-N filter has removed the states, or a Zipf key sends most rows to one receiver.

| Option | Verdict |
|---|---|
| Fewer receivers | Needs the size in advance, and a filter that gives up would then overflow them |
| Shared receiver credit | Saves buffer memory, but no message: these streams end within their first window. Not built |
| Omit empty streams, and send the counts through the coordinator | A stream with 60 rows is not empty |
| Two stages in the plan | Doubles the bytes of large streams too |
| **Each sender decides at its end, per stream** | No estimate. Large streams are unchanged |

Senders and receivers form groups of up to 32. For each pair of groups, one of the receivers is the relay, so the attempt needs no further node.

- **The limit of 4 KiB** is where a second hop, at 30 ns a byte, costs as much as four socket calls of 35 µs. A request has at most 24 KiB, so a relay forwards at most 768 KiB.
- **Acknowledgements are end to end.** A relay could instead take over the responsibility, but it may finish its own fragments first.
- **A relay's state affects only timing.** It forwards when all senders of the group have called, or after 250 ms. So it needs no cancellation, and a `LIMIT` does not wait for the slowest sender.
- **A backup scan** sends its frames directly, and tells the relays not to wait for the node that it replaces.

`freight plans` counts these messages at scale 10, without acknowledgements:

| Template | Direct | If every stream is small | Which are |
|---|--:|--:|---|
| `segment_revenue` | 3,055 | 290 | All but those to the first few files of `customers` |
| `top_customers` | 63,250 | 4,750 | All, if the filter holds |
| `operator_delays` | 5,978 | 903 | The same |
| `costly_customers` | 19,155 | 10,940 | Those of its shuffle. The senders of its routed join have different receivers |
| `active_customers` | 62,750 | 4,250 | None; it pays 2,000 empty requests, which share a write with a frame |

**Found on the way.** A sender registered with its own inbox at its start, so backup scans could never replace a worker that also receives, as every worker of a wide shuffle does.
It now holds its first 512 KiB back, as it does for other receivers.

**A test that depended on load.** The first test on real processes had four files per worker. On a loaded machine the scheduler used fewer than eight senders for 50 s.
