# Structs, maps and arrays of them

## The problem

Sensor files have structs, maps and lists of structs, and no such column could be read. Arrays and records were boxed `List`s in an
`ObjectVector`, and the reader and the writer knew only a list of scalars.

## Vectors

| Option | Result |
|---|---|
| Keep boxing | An allocation per scalar, in every scan, exchange and spill |
| Columnar vectors for the new types, boxed arrays of scalars | Two representations in every operator, and the innermost list of a nested value would still be boxed |
| Offsets as in Arrow | Every filter, join and constant would copy the elements |
| **`StructVector` and `ListVector` for all, with a start and a length per row** | A gather shares the elements, as `BytesVector` shares its bytes. Rows can then repeat one long array, so a copy is measured before it is made |

A map is a list of `struct(key, value)`, so only its subscript and its JSON needed code. Children are flat vectors: the dictionary
ids of text inside a list are lost, which is part of the cost of `MAP_SUBSCRIPT` below.

The first version gave a wrong answer. `PackedGroupTable` took every type that was "not `DOUBLE` and not `OBJECT`", which now included
arrays, and interned `{1.0}` and `{1.00}` as one. It lists the types that it accepts now.

## Reading one field

A scan column has a field path. A field outside any list has one level per row, so it goes through the flat reader, with its
statistics, page index, Bloom filter and dictionary ids. The only change there is that a value has the level `valueLevel` instead of 1.

For fields inside lists, narrowing the struct type was considered, but it changes the type of every column and the index of every field
above the scan. Instead `$field` maps over arrays and map values, so `stops[1].code` becomes `(stops.code)[1]`, and `unnest(stops)`
becomes one zipped call per used field. No existing column changes. Each field then rebuilds the list's ranges from its own levels.

Since a query takes the shape from whichever leaf it reads, an import verifies that all leaves agree on it.

## Subqueries on unnest

Decorrelation joined on the whole array. On a busy machine and 3 million rows, `EXISTS (SELECT FROM unnest(stops) ...)` took 11 s and
`LEFT JOIN unnest` 15 s, where the inner join took 0.9 s. Expressions have no lambdas, so `InlineUnnestSubqueries` covers only the forms
that need none: one comparison, a plain aggregate of a field, and `ON true`. The others still join, but on the fields that they use.

## Decisions about meaning

| Question | Choice | Reason |
|---|---|---|
| How a file's fields map to the table's | By name, ignoring case | No metadata per file. Fields therefore cannot be renamed or dropped. Ignoring underscores, as for columns, would confuse `_id` with `id` |
| `integer[][]` | Still `integer[]`; a list of lists is `array(integer[])` | In PostgreSQL `a[1]`, `unnest` and `cardinality` of a two-dimensional array mean something else |
| `gps IS NULL` | The struct itself | Parquet distinguishes it from a struct of NULLs |
| Repeated map keys | Kept; the last one counts | A load loses nothing |
| Equality of maps | By stored order | Sorting the entries would change imported values, and refusing would break `SELECT DISTINCT *` |

## Evidence

A script wrote files of random nested types with pyarrow and DuckDB, imported, loaded and exported them, and compared random
paths, subscripts and subqueries with Python. In about 1,500 queries it found one defect: the padded rows of `unnest(map)` were not NULL.

## Timings on a shared machine

These are a guide only, and need repeating on an idle machine. They are CPU milliseconds from `bin/benchmark operator compare` at
5 million rows and two threads, with only the changes above applied. The table is from one run.

| Case | Nyala | DuckDB |
|---|--:|--:|
| `FLAT_COLUMN`, `STRUCT_FIELD` | 27, 32 | 27, 23 |
| `FLAT_NULLABLE_COLUMN`, `STRUCT_NULLABLE_FIELD` | 43, 53 | 40, 45 |
| `MAP_SUBSCRIPT` | 350 | 480 |
| `LIST_SUBSCRIPT` | 200 | 590 |
| `LIST_UNNEST` | 390 | 730 |

The flat `SCAN_NUMBERS` took 80 to 90 before and 85 to 95 after, in three runs of 30 passes. In three runs of 6 passes, beside two other
cases, it took 110 to 120 before and 150 to 180 after. A slower warm-up would explain that, but it was not profiled.

On an idle machine, one field later took 0.83 to 1.11 times as long as a flat column; see [untuned-suites.md](untuned-suites.md).
