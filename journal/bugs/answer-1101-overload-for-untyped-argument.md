# answer-1101: a string literal was ambiguous between overloads

**Found by** a model developer who followed a lead of an earlier model tester.

**Symptom.** A call failed with 42725 between overloads for `date` and `timestamptz`, `bigint` and `double precision`, or `varchar` and `integer`. PostgreSQL chooses one.

**Cause.** Only `text` was preferred for an untyped argument.

**Fix.** A tie is broken by PostgreSQL's rule of categories. A call that had one best overload keeps it, so no stored view changes. [answer-1462](answer-1462-other-overload-than-postgres.md) replaced this fix.

**Test.** The last cases of `statement/functions.slt`, which also runs on PostgreSQL. The same calls failed in a script before the fix; the test was not run without it.
