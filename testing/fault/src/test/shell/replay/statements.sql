-- The catalog sketches the partition key while it applies a commit, and more than 256 values make that an estimate.
CREATE TABLE routes (id integer, stops integer[]) PARTITIONED BY (stops);
INSERT INTO routes SELECT i, ARRAY[i, 2 * i] FROM generate_series(1, 260) AS series (i);
