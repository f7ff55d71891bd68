# load-13: dumps did not restore

**Found by** a model tester of the clients.

**Symptom.** A `bpchar` column was restored as `character(1)`, so its table stayed empty. A view on a view of an ordinary role was
missing. A JSON null in a struct became SQL NULL.

**Cause.** The type was printed as `character`. `CREATE VIEW` checked the privileges of the owners of inner views, which a dump
grants last. Both nulls had the text `null`.

**Fix.** `DataType.formatDeclaration` prints `bpchar`, for `format_type`, `DESCRIBE`, `SHOW CREATE` and nested types. `CREATE
VIEW` checks only the privileges of its own role; every query still checks all.

The text of a nested value must stay JSON, and `null` must stay SQL NULL for existing files and dumps. Leaving out the key would
not work for arrays and maps. So the JSON null is written as `null` and a tab: equal for JSON readers, and distinct for the parser
of nested values.

**Test.** `ToolSupportTest.dumpRestoresUnboundedCharactersJsonNullsAndViewsOnViews` failed before the fix.
The original script passes.

**Quoted names.** The same tester saw `pg_dump --quote-all-identifiers` fail. The setting was unknown, and the restore then refused the quoted names of the table options.
`ToolSupportTest.dumpWithAllIdentifiersQuotedRestores` failed for each of the two. The setting does not change how the server prints names, which are valid either way.

**Cost.** The text of a nested value with a JSON null has a tab more.
