# answer-7: rare formats differ from PostgreSQL (open)

**Found by** differential tests against PostgreSQL.

**Symptom.** A few templates, interval literals and regular expressions differ from PostgreSQL, such as some `YY` fields of negative years, a fraction before a time in an interval, and `{1,1}?`.

**Cause.** `templates-and-literals.md` and `sql-oracles.md` have the cases. In those inspected, PostgreSQL adds a zero or drops a fraction.

**Not attempted.**

**Test.** `OpenAnswerBugsTest` has the regular expression.
