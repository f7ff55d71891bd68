# lake-2003: an Iceberg catalog's restrictions are ignored

**Found by** a model reviewer of the assumptions about outside services, at a268d96c.

**Symptom.** A catalog answered with `read-restrictions` that allowed 10 rows, or with `scan-planning-mode=server`. Nyala returned all 100.

**Cause.** The parser of Iceberg 1.12 drops that field, and a refresh took only the metadata from the loaded table.

**Fix.** `CatalogClient` wraps the library's HTTP client, reads the response as a tree, and refuses both with 0A000. The mode may also come from the catalog's configuration.
A refresh that meets them on an existing table commits a mark in a transaction of its own, and the analyzer refuses a marked table. The next successful refresh removes it.

| Option | Why not |
|---|---|
| Only fail the refresh | A scheduled refresh just logs that, and queries would return the hidden rows for ever |
| Remove the table's files | Queries would return no rows without an error |
| Test for the class `RESTTable` | It is package-private, and without the plan endpoint the library throws an unspecific error first |
| Apply the filters and masks | They belong to the catalog's one principal, not to Nyala's roles |

The same wrapper fixes the other faults of catalog clients: it ends a listing at an empty page token, checks before each request that the statement still runs,
and signs requests with SigV4. An `AuthManager` would not do for that, because a catalog's own configuration can set `rest.sigv4-enabled`, for which the library loads `iceberg-aws`
with its default credential chain. A statement keeps one client per catalog, and replaces it when a token has expired.

**Test.** `RestCatalogTest`, with a mock catalog that verifies signatures without the SDK. No hosted catalog was run.

**Cost.** Rows stay readable between the catalog's change and the next refresh, and in copies such as materialized views.
