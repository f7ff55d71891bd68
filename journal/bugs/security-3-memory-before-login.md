# security-3: connections without a login filled the heap

**Found by** a model tester of access control.

| Port | Cause | Fix | Test |
|---|---|---|---|
| HTTP | Netty answers some requests itself, and queued those responses for a client that did not read | A connection is closed after 64 KiB of input | `HttpServerTest` |
| SQL | A pending login kept its parameters as a map, 30 times the size of the message, and could send 64 KiB of `CopyData` | It keeps only the message, which is parsed again after the login. Any other message than a SASL response is refused at its first byte | `PendingLoginTest` |
| Peers | No bound on connections that have not proved the secret, on their queued TLS work, or on the warnings. This was the tester's untried lead | The oldest of over 1,024 is closed, the queue is bounded, and one refusal per second is logged | `PendingHandshakeTest` |

Each test failed before the fix. On the peer port, closing the oldest connection was chosen over refusing the newest, which
would let 1,024 silent connections exclude every real peer.

**Cost.** An HTTP request of over 64 KiB gets a closed connection instead of status 413.
