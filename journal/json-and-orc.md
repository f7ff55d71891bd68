# JSON lines and ORC

**Problem.** Lakes that migrate hold both, and `nyala load` refused them.

**ORC.** Apache's reader needs Hadoop. Trino's does not, and without its unused dependencies it adds about 11 MB instead of 48. The client converts each file to Parquet, so the
server's rules for exact values exist once.

A file from Spark showed that the library ignores the file's calendar: 1500-01-02 came out as 1500-01-11. Dates are rebased now. Timestamps before 1900 were also off by
17 minutes for Oslo, since the library applies local mean time and the writer does not. They need `--allow-rounding`.

**JSON.** Records become the text of a `COPY`, and numbers keep their text. Objects are inferred as `jsonb`, not as structs, because keys that are data would make
unbounded types. In an upsert an omitted key could mean NULL or no change, so records with different keys are refused there.

937,852 rows of `lineitem` from Spark, with `--create`, once each at a load average above 30: 23 MB of ORC took 4.3 s, and 332 MB of JSON 11.8 s, in two passes on one thread.
Neither table lacked a row of the Parquet original.
