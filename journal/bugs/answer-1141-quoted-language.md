# answer-1141: a dump with `--quote-all-identifiers` restored no SQL function

**Found by** a model tester of clients.

**Symptom.** `LANGUAGE "sql"` failed with 0A000, so the policies that call a function were lost too.

**Cause.** The parser accepted only the keyword.

**Fix.** It reads an identifier or a string.

**Test.** Each case of `DumpTest` now restores a quoted dump over the plain one. That of functions failed before.
