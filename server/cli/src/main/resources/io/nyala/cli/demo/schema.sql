-- Creating 12 depots
CREATE TABLE depots AS
SELECT * FROM (VALUES
    (0, 'Oslo', 'north'), (1, 'Gothenburg', 'north'), (2, 'Helsinki', 'north'),
    (3, 'Riga', 'east'), (4, 'Gdansk', 'east'), (5, 'Bucharest', 'east'),
    (6, 'Genoa', 'south'), (7, 'Valencia', 'south'), (8, 'Piraeus', 'south'),
    (9, 'Rotterdam', 'west'), (10, 'Le Havre', 'west'), (11, 'Dublin', 'west')
) AS depot (depot_id, city, region);

-- Creating 5,000 customers
CREATE TABLE customers AS
SELECT id AS customer_id,
       'Customer ' || id AS name,
       CASE WHEN id % 10 < 5 THEN 'retail' WHEN id % 10 < 8 THEN 'industry' ELSE 'food' END AS segment
FROM generate_series(0, 4999) AS customer (id);

-- Loading 1,000,000 shipments into 60 daily partitions
CREATE TABLE shipments (
    shipment_id bigint NOT NULL,
    customer_id integer,
    origin_id integer,
    destination_id integer,
    weight_kg numeric(10, 2),
    price numeric(12, 2),
    delay_hours integer,
    day date
) PARTITIONED BY (day);
INSERT INTO shipments
SELECT id,
       (noise % 5000) * (noise % 4999) / 5000,
       (noise % 97) * (noise % 89) / 713,
       (noise % 83) * (noise % 79) / 534,
       5 + noise % 200000 / 100.0,
       40 + noise % 200000 / 400.0 + noise % 61,
       CASE WHEN noise % 101 < 6 + id % 60 % 7 THEN 1 + noise % 47 ELSE 0 END,
       DATE '2026-01-01' + (id % 60)::integer
FROM (SELECT id, (id * id % 2147483647 * 48271 + id) % 2147483647 AS noise
      FROM generate_series(1::bigint, 1000000) AS shipment (id)) AS source;
