# lake-2004: the limits of hosted S3 stores fail ordinary statements

**Found by** a model reviewer of the assumptions about outside services, at a268d96c.

**Throttling.** Each request had 8 s of retries, and 64 ran at once, so under `SlowDown` one unlucky request failed a query that was progressing.
Now a throttled request counts its 8 s from the bucket's last success, for at most 5 minutes, and `RequestPacer` spaces the requests, oldest first.
The interval grows by a quarter after a refusal and shrinks as much after a success.

A scan of 1,000 uncached files on one worker, against a mock with a token bucket, one run each on two shared cores:

| Allowed requests a second | a268d96c | Now | Least possible | Refused responses now |
|---|---|---|---|---|
| 55 | Failed after 7.9 s | 17.7 s | 17.0 s | 51% |
| 22 | Failed after 7.3 s | 45.0 s | 44.1 s | 51% |
| 5.5 | Failed | 180.3 s | 179 s | 51% |

| Option | Why not |
|---|---|
| Only extend the deadline | A prototype had 83 to 93% of its requests refused, and nothing bounds the wait of one request |
| Halve the number of concurrent requests | One request at a time is still hundreds a second to a near store |
| A faster increase than decrease, for about 13% of refusals | A store that refuses 20% because of other clients would slow this one to its minimum rate |

**Slow listings.** A page of a versioned bucket can take two minutes, and all requests had 6 s. Listings now have a client of their own, with `s3.list-timeout-seconds`.
A refresh of a store that accepts connections and stays silent therefore fails after 5 minutes, not 12 s. It can be cancelled, and queries never list.

**Private authorities.** `s3.authority-file` and `catalog.NAME.authority-file`. A certificate that is not trusted fails at once, and the error names the key.

**Prefix policies.** A refresh looks for a table format's log in each allowed ancestor, and a policy with `s3:prefix` answers 403. That ancestor is now skipped with a warning.
An error with a hint would only have led to a narrower `external-locations`, which skips the same check.

**Test.** `StoreLimitsTest`. No hosted store was run.
