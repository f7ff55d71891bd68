SELECT name, country FROM depots ORDER BY name
SELECT id, stop_70 FROM trips
