# security-12: one host took all HTTP connections of a node

**Found by** a model tester of the fix of security-8. 256 idle connections without a login blocked logins and `/health` for every other host.

**Cause.** The limit had no share per host.

**Fix.** One host gets at most 192 of them.

**Test.** `HttpServerTest`, which failed before the fix. It had opened all 256 connections from one host, and now opens them from two.

**Cost.** A proxy in front of a node can open 192 connections instead of 256.
