# Text that resembles CSV with a header

## Problem

`nyala load` took every file that was not Parquet for quoted CSV with a header. JSON lines and parts without a header lost their
first record, two literal quotes merged the records between them, and Hive's `\N` became text. Each load succeeded.
As in [exact-loads.md](exact-loads.md), the loader now refuses where the file has evidence of two readings, and names the options.

## Quotes

| Option | Result |
|---|---|
| No quoting for tabs and pipes | Breaks the files of writers that do quote |
| Refuse every quoted line break | Breaks ordinary files with notes |
| Refuse one whose lines each have the record's field count | Also refuses `Ada,"Main St 1⏎Oslo, Norway"`, an ordinary address |
| **The same, unless each separator in the value precedes a space, or the header quotes every name** | `1,"a⏎b,c"` still needs `--quotes` |

FastCSV always has a quote character, so `--no-quotes` sets it to the noncharacter U+FFFF.

## Headers

An existing table has names to compare. With `--create`, a name above values of another type confirms the header, unless it [could be one of them](bugs/load-191-value-confirms-header.md). A header above only text is
refused if a name recurs in its own column, or if, among several files, no other has more than half of its names.

Refusing only headers that share no name misses `OSL,open` beside `TKU,open`. Requiring equal headers refuses an added column.
The recurrence rule without the confirmation by type refuses `word,count` with the row `word,5`.

## Other formats, `\N` and empty parts

The first bytes name a binary format, and the first characters JSON or XML. Each binary signature is longer than any plausible column
name that it starts with: `ORCID` and `SEQ` load. ORC files of Spark 4.1.2 with no compression, zlib, Snappy and Zstandard were recognized.

`\N` is an error and not NULL by default, because release 6e1d1183 documents a backslash as an ordinary character.

Empty files of a tree are skipped. There is a warning unless `--no-header` is given, since a file with a header is never empty when complete.
A path that names one empty file still fails. So does a `.gz` or `.zst` file of 0 bytes, which was skipped at first: both formats have a header even without content, so it is truncated.

## Types

`0E-18` is how `BigDecimal` prints a zero. Preferring `numeric` for every exponent would box each column of printed floats that has one
`1e-05`. So it takes evidence that no printed float gives: such a zero, a padded fraction, or one scale for plain values and exponents alike.

The warning for a text column knew a list of markers. It now counts values by shape, for 32 more values per chunk once the column is text.
It names the first value outside the most common syntax, if such values are at most half or share one shape. Codes such as `007` get no warning.

## What no evidence tells apart

[lake-1483](bugs/lake-1483-text-without-a-header.md) later found evidence for most headers and totals.

- A single file of only text whose first record does not recur, with or without a header. Also parts whose first records mostly agree.
- A literal `"Nordic"` and the quoted `Nordic`. Also literal quotes in a file of one column, which has no field count to compare.
- A row of totals whose label is in a text column, and a data row.
- Two columns whose rows have `, ` as their separator while the header does not, and a two-line address: `1, "pine⏎2, pipe 12"` is one record. Only the space before
  the quote differs, and the parser drops it. A further unquoted field that starts with a space shows the padding, and that file is refused.
- An uncompressed empty part, and a copy that failed before its first byte.

`COPY` is unchanged: its statement names the format, the quote and the NULL marker, with PostgreSQL's meaning.

## Evidence

36 of the 48 cases of `LoadTextTest` failed before; the other 12 are ordinary files. Of 70 spellings of one CSV file, each loaded with
`--create` and into an existing table, none that differs from the original in its rows or types loaded without a warning, except for floats
that became `double precision`, and values that were stored as typed, such as spreadsheet date serials.

The client's user CPU time for `--create` on 2 million rows (195 MB) was 8.8 to 9.6 s in 6e1d1183 and 9.6 to 10.2 s afterwards, in three
alternating runs at a load average of 24.
