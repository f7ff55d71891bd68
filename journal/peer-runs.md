# Earlier runs beside Trino and DuckDB

[docs/performance-peers.md](../docs/performance-peers.md) has the current tables and their methods. The TPC runs below are of commit
f608ed7 at scale factor 10, and the synthetic ones of c5c34cf5. Their holdout queries have since been tuned and have lost that prefix.

## Beside the previous release

The same machine type and commands with `--no-duckdb`, in three alternating runs. Two clusters ran at once, on 16 cores each, and
TPC-DS had one measured pass, so these times are not comparable with the others.

| Geometric mean at scale factor 10, ms | Previous release | This release |
|---|---:|---:|
| TPC-H | 240 (240, 243, 221) | 198 (224, 193, 198) |
| TPC-DS | 157 (157, 161, 153) | 148 (158, 148, 145) |

## Freight workload

The `baseline` tag held 1,111, 1,029 and 953 queries/s, with 6 s per rate on another machine of the same type. Its
one-partition aggregate took 0.9 to 1.1 ms.

## TPC-H, in milliseconds

| Query | Nyala | Trino | DuckDB |
|---|---:|---:|---:|
| 1 | 289 | 611 | 280 |
| 2 | 103 | 523 | 126 |
| 3 | 233 | 1,015 | 373 |
| 4 | 130 | 808 | 195 |
| 5 | 290 | 1,087 | 297 |
| 6 | 71 | 253 | 103 |
| 7 | 220 | 869 | 265 |
| 8 | 270 | 1,087 | 346 |
| 9 | 429 | 1,760 | 746 |
| 10 | 433 | 1,215 | 469 |
| 11 | 62 | 400 | 94 |
| 12 | 142 | 421 | 179 |
| 13 | 382 | 1,054 | 513 |
| 14 | 161 | 416 | 208 |
| 15 | 171 | 740 | 175 |
| 16 | 133 | 653 | 178 |
| 17 | 252 | 2,035 | 239 |
| 18 | 475 | 1,586 | 426 |
| 19 | 146 | 503 | 206 |
| 20 | 207 | 911 | 255 |
| 21 | 510 | 2,570 | 767 |
| 22 | 118 | 403 | 149 |
| Total | 5,229 | 20,920 | 6,589 |

## TPC-DS queries that take more than 1.3 times as long as on DuckDB, in milliseconds

| Query | Nyala | Trino | DuckDB |
|---|---:|---:|---:|
| 39a | 397 | 3,275 | 179 |
| 39b | 339 | 3,152 | 174 |
| 87 | 388 | 698 | 278 |
| 4 | 1,153 | 2,703 | 827 |
| 38 | 315 | 661 | 228 |
| 23b | 1,805 | 5,150 | 1,337 |
| 17 | 176 | 1,437 | 131 |
| 29 | 209 | 1,535 | 159 |
| Total of all 103 statements | 22,427 | 119,764 | 26,444 |

Query 39 computes an exact standard deviation and quotient per group, where DuckDB uses double precision.

## Web analytics and sensor queries

The clicks suite follows the query shapes of ClickBench, and the sensor suite those of the Time Series Benchmark Suite. The queries and
the seeded data are this project's own, in `benchmark/src/main/resources/synthetic`, so the results are not comparable with published
ones. The engine was tuned on 46 and 36 queries and on the default data shapes. Each suite's ten holdout queries and its new shape were
written after tuning. Every answer equals DuckDB's.

| Nyala's time over DuckDB's, geometric mean | Tuned queries | Holdout queries | All (range of the five passes) | Two highest ratios |
|---|---:|---:|---:|---|
| Clicks, default shape | 0.87 | 1.08 | 0.906 (0.90-0.95) | `holdout_median_load` 2.92, `constant_and_url` 1.52 |
| Clicks, new shape | 0.78 | 0.80 | 0.786 (0.73-0.81) | `holdout_median_load` 2.56, `top_urls` 1.64 |
| Sensors, default shape | 0.75 | 0.82 | 0.763 (0.73-0.80) | `hourly_by_name_five_metrics` 2.22, `hourly_by_device` 1.68 |
| Sensors, new shape | 0.72 | 0.89 | 0.754 (0.74-0.79) | `holdout_northernmost` 2.14, `hourly_by_device` 1.96 |

The targets are 0.9 for clicks, 0.7 for sensors, and 2 for any query. The sensor suite misses its mean on both shapes. The default
clicks shape misses it narrowly once the holdout queries count. Each of the four runs has one query above 2.

- Three workers with 4 GB of heap, DuckDB 2.0 and the client share six AMD EPYC cores. The four comparisons ran
  once, at the same time, on separate cores of an otherwise idle 32-core virtual machine.
- A time is the median of five passes after four warm-up passes, with `query_cache = off`, and includes fetching the rows through JDBC.
  DuckDB runs in the client's process. The `hourly_` queries return 48,000 or 144,000 rows.
- DuckDB writes the files. By default they use Snappy and row groups of 245,760 rows: 12 million clicks in 25 files, clustered by site
  and visit, and 48 million readings of 4,000 devices in 50 files, in time order.

```sh
run="taskset -c 0-5 bin/benchmark synthetic --workers 3 --warm-up-passes 4 --passes 5"
$run --suite clicks
$run --suite sensors
$run --suite clicks --shape seed=3,rows=6000000,file_rows=300000,row_group_rows=122880,compression=lz4 \
  --shape order=time,cardinality=2,skew=2,text_length=1.5,null_fraction=0.05
$run --suite sensors --shape seed=3,rows=36000000,file_rows=600000,row_group_rows=122880,compression=zstd \
  --shape order=entity,cardinality=3,skew=2,null_fraction=0.15
```

### Clicks, Nyala / DuckDB in milliseconds

| Query | Default shape | Ratio | New shape | Ratio |
|---|---:|---:|---:|---:|
| `count_all` | 3 / 3 | 1.07 | 4 / 4 | 1.00 |
| `count_filtered` | 8 / 11 | 0.79 | 8 / 14 | 0.58 |
| `sum_narrow` | 28 / 25 | 1.15 | 17 / 22 | 0.80 |
| `average_wide` | 24 / 21 | 1.11 | 12 / 26 | 0.45 |
| `distinct_users` | 68 / 77 | 0.87 | 78 / 84 | 0.93 |
| `distinct_phrases` | 157 / 124 | 1.26 | 101 / 69 | 1.46 |
| `date_range` | 2 / 18 | 0.13 | 2 / 10 | 0.26 |
| `group_ad_networks` | 10 / 14 | 0.71 | 10 / 20 | 0.48 |
| `region_users` | 126 / 110 | 1.15 | 109 / 119 | 0.92 |
| `region_summary` | 226 / 169 | 1.34 | 245 / 163 | 1.50 |
| `model_users` | 38 / 39 | 0.96 | 34 / 36 | 0.93 |
| `vendor_model_users` | 43 / 43 | 1.00 | 43 / 44 | 0.97 |
| `top_phrases` | 154 / 118 | 1.31 | 89 / 76 | 1.18 |
| `phrase_users` | 214 / 194 | 1.10 | 149 / 114 | 1.31 |
| `engine_phrases` | 164 / 128 | 1.28 | 100 / 88 | 1.14 |
| `top_users` | 73 / 82 | 0.89 | 115 / 131 | 0.88 |
| `user_phrases` | 312 / 253 | 1.24 | 261 / 256 | 1.02 |
| `any_user_phrases` | 43 / 193 | 0.22 | 30 / 173 | 0.17 |
| `user_minute_phrases` | 487 / 489 | 1.00 | 306 / 288 | 1.06 |
| `user_lookup` | 22 / 19 | 1.16 | 14 / 18 | 0.75 |
| `like_count` | 313 / 430 | 0.73 | 189 / 236 | 0.80 |
| `like_phrases` | 366 / 327 | 1.12 | 167 / 173 | 0.96 |
| `like_titles` | 656 / 583 | 1.12 | 354 / 388 | 0.91 |
| `like_wide_top` | 870 / 809 | 1.08 | 70 / 114 | 0.61 |
| `earliest_phrases` | 92 / 110 | 0.84 | 12 / 30 | 0.40 |
| `least_phrases` | 60 / 49 | 1.24 | 27 / 33 | 0.84 |
| `earliest_least_phrases` | 74 / 86 | 0.87 | 9 / 11 | 0.84 |
| `url_lengths` | 298 / 410 | 0.73 | 209 / 208 | 1.00 |
| `referrer_hosts` | 1,025 / 1,787 | 0.57 | 894 / 1,366 | 0.65 |
| `many_sums` | 38 / 50 | 0.75 | 33 / 47 | 0.70 |
| `engine_addresses` | 166 / 142 | 1.17 | 84 / 96 | 0.88 |
| `unique_groups_filtered` | 163 / 185 | 0.88 | 80 / 96 | 0.82 |
| `unique_groups` | 580 / 462 | 1.26 | 343 / 310 | 1.10 |
| `top_urls` | 1,103 / 742 | 1.49 | 823 / 502 | 1.64 |
| `constant_and_url` | 1,124 / 741 | 1.52 | 810 / 507 | 1.60 |
| `derived_keys` | 81 / 83 | 0.99 | 102 / 118 | 0.86 |
| `site_urls` | 65 / 63 | 1.03 | 164 / 181 | 0.91 |
| `site_titles` | 63 / 63 | 1.00 | 164 / 190 | 0.87 |
| `site_links` | 39 / 54 | 0.72 | 168 / 192 | 0.87 |
| `site_transitions` | 112 / 119 | 0.93 | 271 / 297 | 0.91 |
| `site_referrer` | 12 / 15 | 0.82 | 19 / 33 | 0.57 |
| `site_windows` | 11 / 30 | 0.36 | 15 / 30 | 0.51 |
| `site_minutes` | 11 / 30 | 0.37 | 9 / 22 | 0.40 |
| `wide_top` | 474 / 711 | 0.67 | 197 / 545 | 0.36 |
| `regex_count` | 144 / 302 | 0.48 | 126 / 168 | 0.75 |
| `several_distinct_counts` | 522 / 476 | 1.10 | 311 / 471 | 0.66 |
| `holdout_daily_users` | 128 / 116 | 1.11 | 131 / 136 | 0.96 |
| `holdout_view_counts` | 73 / 80 | 0.91 | 93 / 128 | 0.73 |
| `holdout_hosts` | 620 / 864 | 0.72 | 290 / 551 | 0.53 |
| `holdout_any_case` | 393 / 538 | 0.73 | 245 / 357 | 0.69 |
| `holdout_slow_pages` | 168 / 207 | 0.81 | 120 / 176 | 0.69 |
| `holdout_campaigns` | 41 / 43 | 0.97 | 15 / 38 | 0.40 |
| `holdout_median_load` | 306 / 104 | 2.92 | 158 / 62 | 2.56 |
| `holdout_screen_classes` | 84 / 70 | 1.19 | 48 / 75 | 0.65 |
| `holdout_latest_downloads` | 685 / 477 | 1.44 | 47 / 56 | 0.84 |
| `holdout_first_visits` | 129 / 119 | 1.08 | 134 / 120 | 1.11 |

### Sensors, Nyala / DuckDB in milliseconds

| Query | Default shape | Ratio | New shape | Ratio |
|---|---:|---:|---:|---:|
| `one_device_hour` | 9 / 16 | 0.56 | 5 / 16 | 0.32 |
| `one_device_half_day` | 19 / 31 | 0.62 | 8 / 21 | 0.37 |
| `eight_devices_hour` | 10 / 18 | 0.55 | 14 / 26 | 0.53 |
| `eight_devices_all_metrics` | 27 / 44 | 0.61 | 16 / 33 | 0.50 |
| `hourly_by_device` | 106 / 63 | 1.68 | 293 / 150 | 1.96 |
| `hourly_by_name_five_metrics` | 311 / 140 | 2.22 | 758 / 426 | 1.78 |
| `high_cpu_rows` | 53 / 73 | 0.72 | 245 / 356 | 0.69 |
| `high_cpu_one_device` | 23 / 35 | 0.67 | 7 / 18 | 0.39 |
| `last_minutes` | 81 / 146 | 0.55 | 197 / 167 | 1.18 |
| `latest_by_rank` | 309 / 456 | 0.68 | 138 / 133 | 1.04 |
| `latest_by_distinct_on` | 164 / 250 | 0.65 | 168 / 254 | 0.66 |
| `low_fuel_by_join` | 124 / 254 | 0.49 | 156 / 265 | 0.59 |
| `latest_of_one_device` | 16 / 64 | 0.26 | 9 / 18 | 0.49 |
| `latest_faults` | 31 / 105 | 0.29 | 170 / 235 | 0.72 |
| `at_latest_time` | 5 / 36 | 0.15 | 53 / 112 | 0.48 |
| `hottest_rows` | 46 / 44 | 1.04 | 25 / 92 | 0.27 |
| `stationary_devices` | 14 / 17 | 0.81 | 51 / 75 | 0.68 |
| `long_driving_days` | 49 / 51 | 0.96 | 73 / 128 | 0.57 |
| `fleet_speed` | 198 / 227 | 0.87 | 140 / 211 | 0.66 |
| `load_ratio` | 278 / 266 | 1.04 | 197 / 239 | 0.83 |
| `daily_activity` | 353 / 334 | 1.06 | 296 / 347 | 0.85 |
| `breakdowns` | 186 / 375 | 0.50 | 137 / 227 | 0.60 |
| `moving_average` | 157 / 217 | 0.72 | 39 / 46 | 0.84 |
| `one_date` | 14 / 18 | 0.75 | 58 / 89 | 0.66 |
| `holidays` | 132 / 146 | 0.90 | 176 / 142 | 1.24 |
| `daily_summary` | 186 / 304 | 0.61 | 349 / 276 | 1.27 |
| `hour_of_day` | 140 / 189 | 0.74 | 206 / 192 | 1.07 |
| `device_deviation` | 303 / 211 | 1.44 | 236 / 229 | 1.03 |
| `status_shares` | 157 / 148 | 1.06 | 97 / 132 | 0.74 |
| `histogram` | 285 / 254 | 1.12 | 201 / 187 | 1.07 |
| `percentiles` | 205 / 132 | 1.55 | 177 / 169 | 1.05 |
| `faulty_devices_per_day` | 64 / 85 | 0.76 | 54 / 85 | 0.63 |
| `threshold_count` | 60 / 66 | 0.91 | 61 / 93 | 0.66 |
| `latitude_band` | 114 / 142 | 0.80 | 117 / 154 | 0.76 |
| `name_prefix` | 54 / 71 | 0.76 | 6 / 16 | 0.40 |
| `correlation` | 236 / 228 | 1.03 | 163 / 163 | 1.00 |
| `holdout_ranges` | 336 / 224 | 1.50 | 241 / 195 | 1.23 |
| `holdout_daily_status` | 160 / 241 | 0.66 | 199 / 210 | 0.95 |
| `holdout_overloaded` | 266 / 268 | 0.99 | 169 / 172 | 0.98 |
| `holdout_weighted_speed` | 295 / 207 | 1.43 | 224 / 185 | 1.21 |
| `holdout_first_faults` | 72 / 139 | 0.52 | 47 / 111 | 0.43 |
| `holdout_refuelings` | 166 / 296 | 0.56 | 84 / 155 | 0.54 |
| `holdout_one_name` | 97 / 154 | 0.63 | 13 / 18 | 0.72 |
| `holdout_heat_map` | 89 / 217 | 0.41 | 79 / 190 | 0.41 |
| `holdout_above_average` | 313 / 188 | 1.66 | 238 / 154 | 1.55 |
| `holdout_northernmost` | 206 / 248 | 0.83 | 181 / 84 | 2.14 |
