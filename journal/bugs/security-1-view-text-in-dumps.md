# security-1: a literal in a view ran as SQL when a dump was restored

**Found by** a model tester of access control. An ordinary role became a superuser through `pg_dump | psql`.

**Cause.** View definitions were printed as their stored text. psql scans line by line, and so reads the continuation of an
`E''` string without escapes. It also replaces `:NAME` in an array slice by its own variable.

**Fix.** `PortableText` rewrites every printed definition, for `pg_get_viewdef`, the information schema and `SHOW CREATE`. Any
string that is not one plain quoted part is printed again from its value, and a colon is separated from a following name or quote.
Comments stay, since all three scanners agree on them, except after the last token.

The statement splitter of `nyala sql` had the same kind of mistake three times: continued `E''` strings, comments that end at
CR, and non-ASCII characters in words and dollar tags. It now follows the server.

**Tests.** `ViewDumpTest` generates 150 views from a seed, restores both their dump and their `SHOW CREATE` output with psql,
and compares the rows. `SqlScriptTest` has the splitter's cases. Both failed before the fix.

**Cost.** A dollar-quoted or Unicode string is shown as an ordinary one.
