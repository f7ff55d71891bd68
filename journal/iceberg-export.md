# Iceberg export

**Problem.** Other engines could read a table only through JDBC or a full export.

| Option | Outcome |
|---|---|
| Iceberg metadata over the replicas themselves | Rejected. They are on the workers' disks, lack the partition columns, and have private encodings. So native files gain nothing from field ids, and have none |
| One exported file per native file | Rejected. A client cannot select by file, and small files would pass on |
| One file per partition, rewritten when its file ids change | Chosen. An unpartitioned table is rewritten whole, and compaction causes a rewrite too |

A data file's name starts with a hash of its partition's file ids, so the Iceberg table is its own record of what was exported. A role under a row policy cannot see those ids, and always exports everything.

The client adds field ids by rewriting the footer, so the server needs no Iceberg schema. A change that Iceberg cannot express starts a new table in the same directory,
which avoids old partition specs that name dropped fields.

937,852 rows in 49 partitions took 10.2 s, and an update of one partition 4.2 s, at a load average above 30. After a delete, a rename and an added column,
pyiceberg 0.11 and Spark 4.1 gave Nyala's count, sums and filtered count. The tests use Iceberg's Java reader.

A second check, by someone who had not written the export, used Spark 4.1.2 with Iceberg 1.12, and pyiceberg 0.11.1: 300,000 rows of 29 columns of all types, seven types of partition keys, and updates after
a delete, an upsert, promotions, a dropped and added column and swapped names. It found [four defects](bugs/lake-481-stale-and-unreadable-exports.md).

## Field ids in other files

| Files | Ids | Reason |
|---|---|---|
| Native | None | No other engine can read them, and the column mapping in the metadata already identifies columns, also in imported files, which cannot be given ids |
| Plain exports and `COPY` | None | Readers match them by name. Iceberg prefers ids to its name mapping, so after `add_files` Nyala's column ids, which have gaps, would select the wrong columns. |
