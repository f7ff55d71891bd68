# Loads that change nothing

## The problem

A load converted values as an `INSERT` does, so 4.6 became 5. It also guessed: at title lines, at blank rows, and at the type of a
column from the shape of its values. Each guess was right for the files it was written for, and lost data on a neighbouring one:
`city / Oslo / Riga / Portland, OR / Salem, OR` loaded one row, since the first line with two fields was taken as the header.
Several losses printed a warning, which nobody reads under cron.

## Conversions

| Option | Result |
|---|---|
| Cast, cast back, and compare | Refuses too much and too little. PostgreSQL's cast from double to numeric keeps 15 digits, so 0.30000000000000004 fails although `numeric` holds it. Text has no inverse: `1.50` does not come back from `numeric(3,1)` |
| A table of rules for each pair of types | About 40 pairs, and a second set for CSV |
| **Print the value, and parse the text exactly** | Every type prints exactly, so one predicate per target type serves CSV fields, directory names and Parquet values |

Two pairs cannot go through text. The double 2^62 prints as 4.611686018427388e+18, which is another `bigint`, and the double 0.1
prints as a text that `real` accepts although the value changes. Both compare binary values. The usual notations are recognized
from their bytes and keep the vectorized casts; only the others are parsed a second time.

A decimal text fits a float if it is the shortest form, or the float's correct rounding to that many digits. The second clause is for
`%.17g` and NumPy's `%.18e`. Inference uses only the first, because `0.1` and `0.10000000000000001` would otherwise merge.

Nanoseconds are checked only while loading. Files that earlier releases imported still read, truncated.

## 1.1 and 1.10

| Option | Result |
|---|---|
| Text whenever the count of fractional digits varies | pandas writes `1.0, 2.25`: nearly every float column would be text |
| Unconstrained `numeric`, which prints each value as written | `GROUP BY` still merges the two |
| **Text only if one number has two spellings** | Needs a set per column. It holds 8,192 values; past that, padded zeros together with varying digit counts decide |

One program never spells a number in two ways, so the rule costs nothing for real measurements. The exception is `7` and `7.0` in
different files, which pandas writes depending on whether the file has a missing value.

## Guesses that were removed, and two that remain

Title lines, blank records, and a numeric first line as the header now need an option. Rereading the manual found more losses that it
merely documented: columns that the table lacks, a field that overrode its directory, `""` as NULL, spaces around text, undecodable bytes
under `--encoding`, and data files whose names start with `_`.

Spaces are still trimmed if the header itself is padded, and `""` is still NULL in a row that quotes even its numbers, since such a
writer has no other notation. If the same file also has an unquoted empty field, the load asks.

## Evidence

`LoadRoundTripTest` with `-Dnyala.loadCount=20000` loaded random numbers, times and texts from CSV fields, Parquet columns and directory
names, with a type that differs from file to file, into inferred and random column types. 13,950 loads returned every value, and the
other 6,050 were refused with their file and column.

## Other writers

Reading the log of a Delta, Hudi or Iceberg table would need deletion vectors, column mapping and merge-on-read to be right, so the
trees are refused. The markers are looked for in every ancestor, with and without symbolic links resolved, because users load one
partition's directory.

Calendar rebasing sits in the value decoder, which the statistics share, so bounds follow. It keeps the order of dates, but not of
timestamps before 1900: `java.util.TimeZone` lacks local mean time, and the offsets jump. Those bounds count as unknown.
