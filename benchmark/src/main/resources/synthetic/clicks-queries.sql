-- The first 43 queries follow the shapes of ClickBench's. Every ORDER BY is total, so that each query has one right answer.

-- name: count_all
SELECT count(*) FROM clicks;

-- name: count_filtered
SELECT count(*) FROM clicks WHERE ad_network_id <> 0;

-- name: sum_narrow
SELECT sum(ad_network_id), count(*), avg(screen_width) FROM clicks;

-- name: average_wide
SELECT avg(user_id) FROM clicks;

-- name: distinct_users
SELECT count(DISTINCT user_id) FROM clicks;

-- name: distinct_phrases
SELECT count(DISTINCT search_phrase) FROM clicks;

-- name: date_range
SELECT min(view_date), max(view_date) FROM clicks;

-- name: group_ad_networks
SELECT ad_network_id, count(*) FROM clicks WHERE ad_network_id <> 0 GROUP BY 1 ORDER BY 2 DESC, 1;

-- name: region_users
SELECT region_id, count(DISTINCT user_id) FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: region_summary
SELECT region_id, count(*), sum(ad_network_id), avg(screen_width), count(DISTINCT user_id)
FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: model_users
SELECT phone_model, count(DISTINCT user_id) FROM clicks WHERE phone_model <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: vendor_model_users
SELECT phone_vendor_id, phone_model, count(DISTINCT user_id)
FROM clicks WHERE phone_model <> '' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- name: top_phrases
SELECT search_phrase, count(*) FROM clicks WHERE search_phrase <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: phrase_users
SELECT search_phrase, count(DISTINCT user_id) FROM clicks WHERE search_phrase <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: engine_phrases
SELECT search_engine_id, search_phrase, count(*) FROM clicks WHERE search_phrase <> '' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- name: top_users
SELECT user_id, count(*) FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: user_phrases
SELECT user_id, search_phrase, count(*) FROM clicks GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- name: any_user_phrases
SELECT count(*), min(view_count) > 0
FROM (SELECT user_id, search_phrase, count(*) AS view_count FROM clicks GROUP BY 1, 2 LIMIT 10) AS sample_groups;

-- name: user_minute_phrases
SELECT user_id, extract(minute FROM viewed_at), search_phrase, count(*) FROM clicks GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 10;

-- name: user_lookup
SELECT user_id FROM clicks WHERE user_id = 4611686018427387001;

-- name: like_count
SELECT count(*) FROM clicks WHERE url LIKE '%lookup%';

-- name: like_phrases
SELECT search_phrase, count(*), min(url)
FROM clicks WHERE url LIKE '%lookup%' AND search_phrase <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: like_titles
SELECT search_phrase, count(*), min(url), min(title), count(DISTINCT user_id)
FROM clicks WHERE title LIKE '%Lookup%' AND url NOT LIKE '%.lookup.%' AND search_phrase <> '' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: like_wide_top
SELECT * FROM clicks WHERE url LIKE '%lookup%' ORDER BY viewed_at, view_id LIMIT 10;

-- name: earliest_phrases
SELECT search_phrase FROM clicks WHERE search_phrase <> '' ORDER BY viewed_at, view_id LIMIT 10;

-- name: least_phrases
SELECT search_phrase FROM clicks WHERE search_phrase <> '' ORDER BY search_phrase LIMIT 10;

-- name: earliest_least_phrases
SELECT search_phrase FROM clicks WHERE search_phrase <> '' ORDER BY viewed_at, search_phrase LIMIT 10;

-- name: url_lengths
SELECT site_id, avg(length(url)), count(*)
FROM clicks WHERE url <> '' GROUP BY 1 HAVING count(*) > ${rows} / 1000 ORDER BY 2 DESC, 1 LIMIT 25;

-- name: referrer_hosts
SELECT regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1'), avg(length(referrer)), count(*), min(referrer)
FROM clicks WHERE referrer <> '' GROUP BY 1 HAVING count(*) > ${rows} / 1000 ORDER BY 2 DESC, 1 LIMIT 25;

-- name: many_sums
SELECT
  sum(screen_width + 0), sum(screen_width + 1), sum(screen_width + 2), sum(screen_width + 3), sum(screen_width + 4),
  sum(screen_width + 5), sum(screen_width + 6), sum(screen_width + 7), sum(screen_width + 8), sum(screen_width + 9),
  sum(screen_width + 10), sum(screen_width + 11), sum(screen_width + 12), sum(screen_width + 13), sum(screen_width + 14),
  sum(screen_width + 15), sum(screen_width + 16), sum(screen_width + 17), sum(screen_width + 18), sum(screen_width + 19),
  sum(screen_width + 20), sum(screen_width + 21), sum(screen_width + 22), sum(screen_width + 23), sum(screen_width + 24),
  sum(screen_width + 25), sum(screen_width + 26), sum(screen_width + 27), sum(screen_width + 28), sum(screen_width + 29),
  sum(screen_width + 30), sum(screen_width + 31), sum(screen_width + 32), sum(screen_width + 33), sum(screen_width + 34),
  sum(screen_width + 35), sum(screen_width + 36), sum(screen_width + 37), sum(screen_width + 38), sum(screen_width + 39),
  sum(screen_width + 40), sum(screen_width + 41), sum(screen_width + 42), sum(screen_width + 43), sum(screen_width + 44),
  sum(screen_width + 45), sum(screen_width + 46), sum(screen_width + 47), sum(screen_width + 48), sum(screen_width + 49),
  sum(screen_width + 50), sum(screen_width + 51), sum(screen_width + 52), sum(screen_width + 53), sum(screen_width + 54),
  sum(screen_width + 55), sum(screen_width + 56), sum(screen_width + 57), sum(screen_width + 58), sum(screen_width + 59),
  sum(screen_width + 60), sum(screen_width + 61), sum(screen_width + 62), sum(screen_width + 63), sum(screen_width + 64),
  sum(screen_width + 65), sum(screen_width + 66), sum(screen_width + 67), sum(screen_width + 68), sum(screen_width + 69),
  sum(screen_width + 70), sum(screen_width + 71), sum(screen_width + 72), sum(screen_width + 73), sum(screen_width + 74),
  sum(screen_width + 75), sum(screen_width + 76), sum(screen_width + 77), sum(screen_width + 78), sum(screen_width + 79),
  sum(screen_width + 80), sum(screen_width + 81), sum(screen_width + 82), sum(screen_width + 83), sum(screen_width + 84),
  sum(screen_width + 85), sum(screen_width + 86), sum(screen_width + 87), sum(screen_width + 88), sum(screen_width + 89)
FROM clicks;

-- name: engine_addresses
SELECT search_engine_id, client_address, count(*), sum(is_reload), avg(screen_width)
FROM clicks WHERE search_phrase <> '' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- name: unique_groups_filtered
SELECT view_id, client_address, count(*), sum(is_reload), avg(screen_width)
FROM clicks WHERE search_phrase <> '' GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10;

-- name: unique_groups
SELECT view_id, client_address, count(*), sum(is_reload), avg(screen_width) FROM clicks GROUP BY 1, 2 ORDER BY 3 DESC, 1 LIMIT 10;

-- name: top_urls
SELECT url, count(*) FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: constant_and_url
SELECT 7, url, count(*) FROM clicks GROUP BY 1, 2 ORDER BY 3 DESC, 2 LIMIT 10;

-- name: derived_keys
SELECT client_address, client_address / 2, client_address / 4, client_address / 8, count(*)
FROM clicks GROUP BY 1, 2, 3, 4 ORDER BY 5 DESC, 1 LIMIT 10;

-- name: site_urls
SELECT url, count(*) FROM clicks
WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-31' AND is_robot = 0 AND is_reload = 0 AND url <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: site_titles
SELECT title, count(*) FROM clicks
WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-31' AND is_robot = 0 AND is_reload = 0 AND title <> ''
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- name: site_links
SELECT url, count(*) FROM clicks
WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-31' AND is_reload = 0 AND is_link <> 0 AND is_download = 0
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10 OFFSET 1000;

-- name: site_transitions
SELECT traffic_source_id, search_engine_id, ad_network_id,
  CASE WHEN search_engine_id = 0 AND ad_network_id = 0 THEN referrer ELSE '' END, url, count(*)
FROM clicks WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-31' AND is_reload = 0
GROUP BY 1, 2, 3, 4, 5 ORDER BY 6 DESC, 1, 2, 3, 4, 5 LIMIT 10 OFFSET 1000;

-- name: site_referrer
SELECT url_hash, view_date, count(*) FROM clicks
WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-31' AND is_reload = 0
  AND traffic_source_id IN (-1, 5) AND referrer_hash = 4611686018427387003
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10 OFFSET 100;

-- name: site_windows
SELECT window_width, window_height, count(*) FROM clicks
WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-01' AND DATE '2026-03-31' AND is_reload = 0 AND is_robot = 0
  AND url_hash = 4611686018427387002
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10 OFFSET 20;

-- name: site_minutes
SELECT date_trunc('minute', viewed_at), count(*) FROM clicks
WHERE site_id = 1 AND view_date BETWEEN DATE '2026-03-10' AND DATE '2026-03-11' AND is_reload = 0 AND is_robot = 0
GROUP BY 1 ORDER BY 1 LIMIT 10 OFFSET 500;

-- name: wide_top
SELECT * FROM clicks ORDER BY load_millis DESC NULLS LAST, view_id LIMIT 20;

-- name: regex_count
SELECT count(*) FROM clicks WHERE regexp_replace(search_phrase, '[aeiou]+ ', '_') LIKE 'b%';

-- name: several_distinct_counts
SELECT language_code, count(DISTINCT user_id), count(DISTINCT region_id), count(DISTINCT url_hash) FROM clicks GROUP BY 1 ORDER BY 1;

-- name: daily_users
SELECT view_date, count(DISTINCT user_id), count(*) FROM clicks WHERE is_robot = 0 GROUP BY 1 ORDER BY 1;

-- name: view_counts
SELECT least(view_count, 20), count(*) FROM (SELECT count(*) AS view_count FROM clicks GROUP BY user_id) AS users GROUP BY 1 ORDER BY 1;

-- name: hosts
SELECT split_part(url, '/', 3), count(*), max(load_millis) FROM clicks GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- name: any_case
SELECT country_code, count(*) FROM clicks WHERE title ILIKE '%LOOKUP%' GROUP BY 1 ORDER BY 1;

-- name: slow_pages
SELECT url_hash, sum(load_millis), count(*) FROM clicks WHERE load_millis > 1000 GROUP BY 1 HAVING count(*) > 3 ORDER BY 2 DESC, 1 LIMIT 50;

-- name: campaigns
SELECT campaign_tag_2, language_code, browser_id, count(*), sum(is_download)
FROM clicks WHERE campaign_tag_2 <> '' GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 100;

-- name: median_load
SELECT browser_id, percentile_cont(0.5) WITHIN GROUP (ORDER BY load_millis) FROM clicks GROUP BY 1 ORDER BY 1;

-- name: screen_classes
SELECT CASE WHEN screen_width < 800 THEN 'small' WHEN screen_width < 1600 THEN 'medium' ELSE 'large' END,
  avg(window_width::integer * window_height), count(*)
FROM clicks GROUP BY 1 ORDER BY 1;

-- name: latest_downloads
SELECT viewed_at, user_id, url, title, referrer FROM clicks WHERE is_download = 1 AND language_code = 'ja' ORDER BY 1 DESC, view_id LIMIT 15;

-- name: first_visits
SELECT first_date, count(*) FROM (SELECT min(view_date) AS first_date FROM clicks GROUP BY client_address, browser_id) AS visitors GROUP BY 1 ORDER BY 1;

-- The holdout queries were written after tuning. Replace them once the engine has been tuned for them.

-- name: holdout_weekly_reach
SELECT date_trunc('week', viewed_at), language_code, count(DISTINCT site_id), sum(is_link) FROM clicks GROUP BY 1, 2 ORDER BY 1, 2;

-- name: holdout_bounce_rate
SELECT traffic_source_id, count(*) FILTER (WHERE view_count = 1), count(*)
FROM (SELECT traffic_source_id, count(*) AS view_count FROM clicks WHERE is_robot = 0 GROUP BY user_id, traffic_source_id) AS visits
GROUP BY 1 ORDER BY 1;

-- name: holdout_slow_regions
SELECT region_id, avg(load_millis), stddev_samp(load_millis) FROM clicks GROUP BY 1 HAVING count(load_millis) > 20 ORDER BY 2 DESC, 1 LIMIT 30;

-- name: holdout_search_share
SELECT view_date, sum(CASE WHEN search_engine_id > 0 THEN 1 ELSE 0 END)::double precision / count(*) FROM clicks GROUP BY 1 ORDER BY 1;

-- name: holdout_long_phrases
SELECT length(search_phrase) / 10, count(*), max(search_engine_id) FROM clicks WHERE search_phrase LIKE '% % %' GROUP BY 1 ORDER BY 1;

-- name: holdout_insecure_referrers
SELECT browser_id, count(*) FROM clicks WHERE referrer LIKE 'http://%' AND is_reload = 0 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 15;

-- name: holdout_shared_addresses
SELECT client_address, count(DISTINCT user_id), max(viewed_at) FROM clicks WHERE phone_vendor_id > 0 GROUP BY 1 ORDER BY 2 DESC, 3 DESC, 1 LIMIT 20;

-- name: holdout_site_growth
SELECT site_id, view_date, view_count - lag(view_count, 1, 0) OVER (PARTITION BY site_id ORDER BY view_date)
FROM (SELECT site_id, view_date, count(*) AS view_count FROM clicks GROUP BY 1, 2) AS days ORDER BY 3 DESC, 1, 2 LIMIT 25;

-- name: holdout_slower_than_site
SELECT country_code, count(*) FROM clicks JOIN (SELECT site_id, max(load_millis) AS max_millis FROM clicks GROUP BY 1) AS sites USING (site_id)
WHERE load_millis * 2 > max_millis GROUP BY 1 ORDER BY 1;

-- name: holdout_ad_clicks
SELECT view_id, viewed_at, ad_network_id, campaign_tag_1, window_width FROM clicks
WHERE ad_network_id BETWEEN 2 AND 9 AND window_width > window_height ORDER BY viewed_at, view_id;
