# Exported numerics

## Problem

A sum has the type `numeric` without a precision, which Parquet lacks, so exports wrote it as text. DuckDB and Spark then gave 9998.58 as the
maximum of 9998.58 and 20300.77.

## One file

| Option | Result |
|---|---|
| A fixed `DECIMAL(38,18)` | Rounds quotients, and fails above 10^20 |
| The scale that the planner knows | A stored rollup has none |
| A first pass over the result | Chosen. A result is complete before it is sent, so the query runs once |

The precision is always 38, so that the schema changes between two exports only with the scale. A footer key keeps the type `numeric` for
`--create`; otherwise later inserts would round. Text remains, with a warning, where the values need more than 38 digits.

`COPY` of 5 million rows of an integer and a numeric took 1.75, 2.02 and 2.14 s, and with the numeric cast to text 2.06, 1.29 and 1.67 s
(two workers and the client on 4 cores, load average 40 to 70).

## One schema for a tree

An aggregate query before the export would scan the table twice, and need SQL for each shape of nesting. Instead `nyala export` reads the
scales from the footers that it has written, and exports the files again that differ from the largest. A rollup of one scale is written once. If
trailing zeros in one file leave another too few integer digits, a second round lowers the scale, and a third chooses text.

## Directory names

Spark refuses a tree with `r=`, and Hive's marker would turn the empty string into NULL. Such a key column goes into the files, as one with
overlong values did already. DuckDB reads `r=NULL` and `r=null` as NULL, but `r=%4EULL` as the word.
