-- One wide table of page views. A visit has 4 rows on average. With order=entity, rows are clustered by site and visit.

-- name: clicks
WITH visits AS (
  SELECT row_index, if('${order}' = 'entity', row_index // 4, draw_uniform(row_index, 1, ${rows} / 4)) AS visit FROM row_indexes
), keyed AS (
  SELECT row_index, visit,
    apply_skew(visit * 4 / ${rows}, 4000 * ${cardinality}) AS site,
    draw_skewed(visit, 2, ${rows} * 0.6 * ${cardinality}) AS visitor,
    draw_skewed(if(draw_flag(row_index, 3, 0.5), -visit, row_index), 4, ${rows} * 0.3 * ${cardinality}) AS page,
    draw_skewed(if(draw_flag(row_index, 5, 0.6), -visit, row_index), 6, ${rows} * 0.3 * ${cardinality}) AS origin,
    draw_skewed(row_index, 7, ${rows} * 0.15 * ${cardinality}) AS phrase,
    draw_flag(row_index, 8, 0.13) AS is_search,
    TIMESTAMP '2026-03-01' + to_seconds(if('${order}' = 'time', row_index * 2678400 // ${rows},
      draw_uniform(visit, 9, 2677800) + draw_uniform(row_index, 10, 600))) AS viewed_at
  FROM visits
)
SELECT
  draw_bits(row_index, 11) AS view_id,
  site::INTEGER AS site_id,
  viewed_at,
  viewed_at::DATE AS view_date,
  if(visitor = 500, 4611686018427387001, draw_bits(visitor, 12)) AS user_id,
  (draw_bits(visitor // 2, 13) % 4294967296 - 2147483648)::INTEGER AS client_address,
  draw_skewed(visitor, 14, 5000 * ${cardinality})::INTEGER AS region_id,
  'https://' || format_word(draw_skewed(page, 15, 20000)) || if(draw_flag(page, 16, 0.0005), '.lookup', '') || '.example/'
    || draw_words(page, 17, 7, '/') || '?item=' || page AS url,
  if(page = 3, 4611686018427387002, draw_bits(page, 19)) AS url_hash,
  if(draw_flag(page // 2, 20, 0.1), '', draw_words(page // 2, 21, 11, ' ') || if(draw_flag(page // 2, 23, 0.002), ' - Lookup', '')) AS title,
  if(draw_flag(visit, 24, 0.2), '', draw_element(origin, 25, ['https://', 'https://www.', 'http://'])
    || format_word(draw_skewed(origin, 26, 20000)) || '.example/' || draw_words(origin, 27, 7, '/')) AS referrer,
  if(origin = 0, 4611686018427387003, draw_bits(origin, 29)) AS referrer_hash,
  if(is_search, draw_words(phrase, 30, 6, ' '), '') AS search_phrase,
  if(is_search, 1 + draw_skewed(visit, 32, 40), 0)::SMALLINT AS search_engine_id,
  if(draw_flag(visit, 33, 0.007), 1 + draw_skewed(visit, 34, 18), 0)::SMALLINT AS ad_network_id,
  (draw_skewed(visit, 35, 10) - 1)::SMALLINT AS traffic_source_id,
  draw_nullable(visitor, 36, 320 + 8 * draw_skewed(visitor, 37, 300))::SMALLINT AS screen_width,
  draw_nullable(visit, 38, 300 + 4 * draw_skewed(visit, 39, 500))::SMALLINT AS window_width,
  draw_nullable(visit, 38, 200 + 4 * draw_skewed(visit, 40, 300))::SMALLINT AS window_height,
  if(draw_flag(visitor, 41, 0.06), 1 + draw_skewed(visitor, 42, 40), 0)::SMALLINT AS phone_vendor_id,
  draw_nullable(visitor, 43, if(draw_flag(visitor, 41, 0.06), format_word(draw_skewed(visitor, 44, 160)), '')) AS phone_model,
  draw_flag(row_index, 45, 0.07)::SMALLINT AS is_reload,
  draw_flag(row_index, 46, 0.06)::SMALLINT AS is_link,
  draw_flag(row_index, 47, 0.005)::SMALLINT AS is_download,
  draw_flag(row_index, 48, 0.08)::SMALLINT AS is_robot,
  draw_element(visitor, 49, ['en', 'de', 'es', 'fr', 'pt', 'ja', 'pl', 'tr']) AS language_code,
  upper(format_syllable(draw_skewed(visitor, 50, 80))) AS country_code,
  draw_skewed(visitor, 51, 60)::SMALLINT AS browser_id,
  draw_nullable(row_index, 52, draw_skewed(row_index, 53, 30000))::INTEGER AS load_millis,
  if(draw_flag(visit, 101, 0.02), format_word(draw_skewed(visit, 111, 10)), '') AS campaign_tag_1,
  if(draw_flag(visit, 102, 0.04), format_word(draw_skewed(visit, 112, 100)), '') AS campaign_tag_2,
  if(draw_flag(visit, 103, 0.06), format_word(draw_skewed(visit, 113, 1000)), '') AS campaign_tag_3,
  if(draw_flag(visit, 104, 0.08), format_word(draw_skewed(visit, 114, 10000)), '') AS campaign_tag_4,
  -- Further columns, which only SELECT * reads.
  draw_flag(visit, 201, 0.01)::SMALLINT AS flag_1, draw_skewed(visitor, 301, 3)::INTEGER AS code_1,
  draw_flag(visit, 202, 0.02)::SMALLINT AS flag_2, draw_skewed(visitor, 302, 12)::INTEGER AS code_2,
  draw_flag(visit, 203, 0.03)::SMALLINT AS flag_3, draw_skewed(visitor, 303, 27)::INTEGER AS code_3,
  draw_flag(visit, 204, 0.04)::SMALLINT AS flag_4, draw_skewed(visitor, 304, 48)::INTEGER AS code_4,
  draw_flag(visit, 205, 0.05)::SMALLINT AS flag_5, draw_skewed(visitor, 305, 75)::INTEGER AS code_5,
  draw_flag(visit, 206, 0.06)::SMALLINT AS flag_6, draw_skewed(visitor, 306, 108)::INTEGER AS code_6,
  draw_flag(visit, 207, 0.07)::SMALLINT AS flag_7, draw_skewed(visitor, 307, 147)::INTEGER AS code_7,
  draw_flag(visit, 208, 0.08)::SMALLINT AS flag_8, draw_skewed(visitor, 308, 192)::INTEGER AS code_8,
  draw_flag(visit, 209, 0.09)::SMALLINT AS flag_9, draw_skewed(visitor, 309, 243)::INTEGER AS code_9,
  draw_flag(visit, 210, 0.10)::SMALLINT AS flag_10, draw_skewed(visitor, 310, 300)::INTEGER AS code_10,
  draw_flag(visit, 211, 0.11)::SMALLINT AS flag_11, draw_skewed(visitor, 311, 363)::INTEGER AS code_11,
  draw_flag(visit, 212, 0.12)::SMALLINT AS flag_12, draw_skewed(visitor, 312, 432)::INTEGER AS code_12,
  draw_flag(visit, 213, 0.13)::SMALLINT AS flag_13, draw_skewed(visitor, 313, 507)::INTEGER AS code_13,
  draw_flag(visit, 214, 0.14)::SMALLINT AS flag_14, draw_skewed(visitor, 314, 588)::INTEGER AS code_14,
  draw_flag(visit, 215, 0.15)::SMALLINT AS flag_15, draw_skewed(visitor, 315, 675)::INTEGER AS code_15,
  draw_flag(visit, 216, 0.16)::SMALLINT AS flag_16, draw_skewed(visitor, 316, 768)::INTEGER AS code_16,
  draw_flag(visit, 217, 0.17)::SMALLINT AS flag_17, draw_skewed(visitor, 317, 867)::INTEGER AS code_17,
  draw_flag(visit, 218, 0.18)::SMALLINT AS flag_18, draw_skewed(visitor, 318, 972)::INTEGER AS code_18,
  draw_flag(visit, 219, 0.19)::SMALLINT AS flag_19, draw_skewed(visitor, 319, 1083)::INTEGER AS code_19,
  draw_flag(visit, 220, 0.20)::SMALLINT AS flag_20, draw_skewed(visitor, 320, 1200)::INTEGER AS code_20,
  draw_flag(visit, 221, 0.21)::SMALLINT AS flag_21, draw_skewed(visitor, 321, 1323)::INTEGER AS code_21,
  draw_flag(visit, 222, 0.22)::SMALLINT AS flag_22, draw_skewed(visitor, 322, 1452)::INTEGER AS code_22,
  draw_flag(visit, 223, 0.23)::SMALLINT AS flag_23, draw_skewed(visitor, 323, 1587)::INTEGER AS code_23,
  draw_flag(visit, 224, 0.24)::SMALLINT AS flag_24, draw_skewed(visitor, 324, 1728)::INTEGER AS code_24
FROM keyed;
