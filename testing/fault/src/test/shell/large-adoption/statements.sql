-- One commit leaves over 32 MiB of definitions in the undo log. The catalog then recovers from an old disk, and omits them from its adoption entry.
CREATE TABLE trips (id integer);
CREATE TABLE depots (name text);
COMMENT ON TABLE depots IS 'one row per depot';
INSERT INTO depots VALUES ('Basel');
SELECT 'ALTER TABLE trips ADD note_' || i || ' text', 'COMMENT ON COLUMN trips.note_' || i || ' IS ''' || repeat('x', 60000) || ''''
FROM generate_series(1, 10) AS series (i) \gexec
BEGIN;
SELECT 'ALTER TABLE trips ADD stop_' || i || ' integer' FROM generate_series(1, 70) AS series (i) ORDER BY i \gexec
ALTER TABLE depots ADD country text;
COMMIT;
\! "$nyala" cluster stop --dir "$directory" && cp -a "$directory/data/catalog-1" "$directory/old-disk"
\! "$nyala" cluster start --dir "$directory"
\connect
INSERT INTO depots VALUES ('Lyon', 'FR');
\! "$nyala" cluster stop --dir "$directory" && rm -r "$directory/data/catalog-1"
\! mv "$directory/old-disk" "$directory/data/catalog-1" && "$nyala" cluster start --dir "$directory"
\connect
INSERT INTO trips (id, stop_70) VALUES (1, 2);
\! grep "recovering from that worker" "$directory/logs/catalog-1.log"
