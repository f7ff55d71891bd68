CREATE TABLE events (batch integer, id integer, part integer) PARTITIONED BY (part);
