# JSON lines and `null` directories were misread

| Input | Before | Now |
|---|---|---|
| `0` and `0.0`, or `1e5` | The column became text | A number |
| `--null`, `--skip-lines`, `--decimal-comma`, `--date-order`, `--encoding` | Ignored | Applied |
| Base64 as `bytea`; pandas' milliseconds as `interval` | Stored as the letters; as seconds | Refused |
| Invalid UTF-16 | Replaced by U+FFFD | Refused |
| pandas' `1.0` as an integer, Python's `NaN`, and `2` in the directory `month=02` | Refused | Loaded |
| pandas' default layout, or `{"data": [...]}` | One row | The same, with a warning |
| Directories `c=1` and `c=null`, as Iceberg writes them, for any format | The column became text | `bigint`, with NULL |

Five tests of `LoadJsonAndOrcTest` failed before the fix.
