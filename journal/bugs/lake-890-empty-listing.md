# lake-890: an S3 listing without a body failed with XX000

**Found by** a model tester of the connectors.

**Symptom.** The refresh failed at once. No row was lost.

**Cause.** The absent flag `IsTruncated` was unboxed.

**Fix.** A listing without that flag, or truncated without a token, is retried like a failed request.

**Test.** `S3Test.listingWithoutABodyIsRetried`.
