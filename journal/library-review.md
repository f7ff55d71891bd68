# Our use of Netty, Ratis and Parquet, read against their sources

Each part was read by a model that had not written the code. A fix has a test unless its row says otherwise.

## Netty 4.2.21

Maven Central served the sources of `netty-transport` only, which [transport.md](transport.md) had already compared. The buffers,
the frame decoder and `SslHandler` were therefore checked by experiment, not against their source.

| Compared | Finding |
|---|---|
| Reference counts | No handler retains a received buffer, and senders pass unpooled heap buffers. Nine nodes with paranoid leak detection logged no leak in 48 faults and 8,400 statements, and neither did five with TLS in 45 shuffle joins and one kill. **Fixed:** a frame kept its payload if no direct buffer could be allocated |
| Blocking on event loops | Name lookups, Ratis's handlers and certificate verification run on other threads |
| Writability | Nothing reads `isWritable`. That is by contract: rows have credits, topics have a window, and a response needs a request |
| Flushes | One per connection and batch of frames; `strace` shows one system call per message and direction |
| Allocator | The default one. Its settings were not varied |
| Handshake timeout | Netty's is off, and the silence timeout and [a probe](slow-handshakes.md) cover TCP, TLS and the proof of the secret |
| Peer verification | The connecting side verifies the chain and the host name. That relied on a default that is new in 4.2, and is now explicit |
| Frames before authentication | A length above 1 KiB closes the connection before its content arrives. This had no test |
| Shutdown | Payloads that are queued, sent or dropped are all released. This had no test |
| A refused connection | It is recognized by the word "refused" in the C library's message. In a translated locale it would count as any other closed connection. Not fixed, and not tested |
| The HTTP server | Its read timeout restarted at every byte, and connections were not capped. **Both fixed** |

The SQL port does not use Netty.

## Ratis 3.3.0

Read: `RaftServerProxy`, `StateMachineUpdater`, `SegmentedRaftLogWorker`, `LogSegment`, `SnapshotManager`,
`SnapshotInstallationHandler`, `SimpleStateMachineStorage`, `LogAppenderDefault`, and the start, close and snapshot paths of
`RaftServerImpl`.

| Compared | Finding |
|---|---|
| A failed start | **Fixed:** the server keeps the lock of its directory until it is closed. If reopening a failed log failed once, every later try ended with "already locked", and the replica stayed out until its process was restarted |
| A failed log | `notifyLogFailed` is not called when creating a segment fails, but it is at the next write. A dangling link in place of the next segment takes that path without a full disk, so the regression test needs no root |
| Installing a snapshot | **Fixed:** Ratis never fsyncs the received file, and then purges the log. After a power loss the replica could have had neither. The state machine now fsyncs it in `pause`, which `CatalogStorageFaultTest` checks |
| Interrupted installations | **Fixed:** each leaves a directory under `tmp`, which nothing deleted |
| Purging | **Fixed:** Ratis ignores a snapshot request unless an entry follows the latest snapshot. After a bulk commit on an idle catalog the log was therefore not purged. The supervisor now repeats the request |
| The log's fsync | Synchronous by default, before the flush index rises. No directory is fsynced after a new segment; losing one counts as an older disk |
| `WARN_AND_RETURN` | It also truncates a damaged earlier segment, which leaves a gap before the next one. [formats.md](../docs/formats.md) had described only the last segment |
| State machine | Applying is synchronous, so the applied index that a linearizable read waits for is never ahead of the state. Leader leases are off |
| Retry cache | Unused: each request has a new call id, and commit ids deduplicate |
| Pauses | `leader.step-down.wait-time`, which we set to 1.5 s, is also the JVM pause after which a leader steps down |
| Our transport | The default appender has one request in flight, so heartbeats wait behind an entry, of at most 31 MB |
| Replay | The log holds requests, so a release that decides one differently would fork the catalog. `ReleasedDataTest` now fails if the catalog has to recover from a worker |

## Parquet

Compared with the format's rules for column orders, statistics and logical types, with the Thrift structures of parquet-java
1.18.2, and with Hadoop's `BlockCompressorStream`. The encodings, page version 2 and page CRCs were read too, but their evidence
is the files of other writers in `InteroperabilityTest`.

| Compared | Finding |
|---|---|
| NaN and zeros | The writer omits bounds beside a NaN, and writes -0 and +0. The reader ignores a NaN bound and every float maximum. The writer's half had no direct test |
| Legacy `min` and `max` | Used only for signed numbers, as required |
| Unknown column order | **Fixed:** bounds of signed numbers were used regardless. No row was lost by that, since an import verifies all bounds |
| Truncated bounds | Cut after an ASCII byte, so they stay UTF-8. The optional `is_max_value_exact` is not written |
| Page index | Ignored unless its lists agree, and never used for lists. A chunk of one page has none, which is allowed |
| Local `TIME` and `TIMESTAMP` | **Fixed:** a writer must add the legacy annotations to these too |
| The deprecated `LZ4` codec | **Fixed:** Hadoop writes a large input as one frame of several blocks, which was refused as corrupt. The test assembles such a frame itself |
| `DELTA_BYTE_ARRAY` of a fixed length | **Fixed:** the lengths were not checked against the type |
| Not changed | Bounds of binary decimals are unused, so such a column prunes nothing. An encoding newer than the Thrift structures is reported as a malformed file, not as unsupported |

[snappy-decoder.md](snappy-decoder.md) and [parquet-writer.md](parquet-writer.md) say why those two are still our own.
