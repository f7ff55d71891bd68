-- Each MERGE only inserts rows, so its label stores the digest of those.
CREATE TABLE batch AS SELECT * FROM (VALUES (1, 5), (2, 7)) AS batch (id, amount);
CREATE TABLE totals (id integer NOT NULL, amount integer);
CREATE TABLE distinct_ids AS SELECT 1 AS id;
SET load_label = 'upsert';
MERGE INTO totals USING batch ON totals.id = batch.id
WHEN MATCHED THEN UPDATE SET amount = totals.amount + batch.amount
WHEN NOT MATCHED THEN INSERT VALUES (batch.id, batch.amount);
SET load_label = 'missing';
MERGE INTO distinct_ids USING batch ON distinct_ids.id = batch.id WHEN NOT MATCHED THEN INSERT VALUES (batch.id);
