SELECT count(*) FROM routes
