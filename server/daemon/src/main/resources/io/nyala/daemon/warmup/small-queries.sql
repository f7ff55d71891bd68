SELECT site_id, kind, amount, happened_at FROM events WHERE day = DATE '2026-01-01' AND region = 'south' AND id = ?;
SELECT id, note, ratio, is_late, received_at FROM events WHERE day = '2026-01-01' AND region = 'north' AND site_id = ? ORDER BY happened_at DESC LIMIT 5;
SELECT count(*), min(happened_at), max(amount), avg(ratio) FROM events WHERE day BETWEEN DATE '2026-01-01' - 3 AND '2026-01-01' AND region = 'south' AND site_id < ?;
SELECT s.zone, count(*) AS total, sum(e.amount + coalesce(e.code, 0)) FROM events e JOIN sites s ON s.site_id = e.site_id
WHERE e.day = DATE '2026-01-01' AND e.region IN ('south', 'west') AND e.id < ? GROUP BY s.zone ORDER BY total DESC, s.zone LIMIT 10;
SELECT kind, count(DISTINCT site_id), sum(amount) FROM events WHERE day <= DATE '2026-01-01' AND amount > 290 AND id > ? GROUP BY kind ORDER BY kind;
