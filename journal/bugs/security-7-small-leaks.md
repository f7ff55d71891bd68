# security-7: five small leaks

**Found by** a model tester of access control, mostly by reading the code.

| Leak | Fix | Test |
|---|---|---|
| `backup restore` into an existing directory left the verifiers readable by all | The directories that hold metadata are made private whenever they are opened | `ReleasedDataTest` |
| A dropped role still fetched from its cursor | Each fetch checks that the session's role exists | `LoginTest` |
| Errors outside class 22 quoted hidden values | Fixed with security-1 to security-5, where errors are redacted | See those files |
| A logout on a node that did not know the issuing worker reported success | It fails with status 503 | `WebPageTest` |
| `has_load_label` needed no privilege | It needs one on the table | `LoginTest` |

**Cost.** A role without any privilege on a table can no longer call `has_load_label` for it.
