# load-191: a value in the first record confirmed it as the header

**Found by** a model tester of the [rules for headers](../text-misreads.md#headers).

**Symptom.** With `--create`, files without a header lost their first record if its only typed field was `NULL`, `NaN`, `.5`, `1.0E7`, `t` or a timestamp that ends in `UTC`.
So did a file of UUIDs and e-mail addresses, and one of dictionaries as Python prints them.

**Cause.** Any name above a typed column confirmed the header. A pattern refused some values before that, but it was narrower than the syntaxes of the type inference.

**Fix.** The column's own inference decides whether its name could be a value. If that holds for every typed column, the load needs `--header` or `--no-header`.
`NA,EU` above numbers still loads, since one name suffices. UUIDs and e-mail addresses are text, so the pattern has them.

**Test.** Ten cases of `LoadTextTest` failed before the fix.
