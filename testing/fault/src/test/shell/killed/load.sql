INSERT INTO events SELECT :batch, id, id % 2 FROM generate_series(1, 6) AS series (id);
