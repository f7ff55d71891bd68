-- The catalog recovers from an old disk. Its adoption entry omits the blobs that the statements before the copy have created.
CREATE TABLE trips (id integer NOT NULL, km integer, note text, day integer) PARTITIONED BY (day);
CREATE TABLE dropped AS SELECT 1 AS id;
-- The first releases lack some of these statements.
\set ON_ERROR_STOP 0
COMMENT ON TABLE trips IS 'one row per trip';
SET load_label = 'monday';
INSERT INTO trips SELECT i, i * 10, 'trip ' || i, i % 5 FROM generate_series(1, 50) AS series (i);
RESET load_label;
DELETE FROM trips WHERE id = 1;
\set ON_ERROR_STOP 1
INSERT INTO trips VALUES (51, 510, NULL, 1), (52, 520, NULL, 2);
ALTER TABLE trips DROP PARTITION (day = 2);
INSERT OVERWRITE trips VALUES (53, 530, NULL, 3);
ALTER TABLE trips ADD COLUMN driver text;
BEGIN;
ALTER TABLE trips ALTER COLUMN km TYPE bigint;
ALTER TABLE trips RENAME COLUMN note TO remark;
COMMIT;
DROP TABLE dropped;
\! "$nyala" cluster stop --dir "$directory" && cp -a "$directory/data/catalog-1" "$directory/old-disk"
\! "$nyala" cluster start --dir "$directory"
\connect
INSERT INTO trips (id, day) VALUES (54, 9);
\! "$nyala" cluster stop --dir "$directory" && rm -r "$directory/data/catalog-1"
\! mv "$directory/old-disk" "$directory/data/catalog-1" && "$nyala" cluster start --dir "$directory"
\connect
INSERT INTO trips (id, day) VALUES (55, 9);
\! grep "recovering from that worker" "$directory/logs/catalog-1.log"
