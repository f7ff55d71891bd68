package io.nyala.function.registry;

import org.jspecify.annotations.Nullable;

/** Our spelling of functions that other SQL dialects have, for the hint of error 42883. */
final class ForeignFunctions {
    private ForeignFunctions() {}

    static @Nullable String findSpelling(String name) {
        return switch (name) {
            case "nvl", "isnull" -> "coalesce(value, default)";
            case "nvl2", "iff", "iif" -> "if(condition, value, other)";
            case "zeroifnull" -> "coalesce(value, 0)";
            case "nullifzero" -> "nullif(value, 0)";
            case "dayofweek", "weekday", "dow" ->
                "extract(dow FROM value), which counts from 0 on Sunday, or isodow(value), which counts from 1 on Monday";
            case "dayname" -> "to_char(value, 'FMDay')";
            case "monthname" -> "to_char(value, 'FMMonth')";
            case "date_add", "dateadd", "adddate", "days_add", "months_add", "add_months", "timestampadd" ->
                "value + n * INTERVAL '1 day', with the unit that you need";
            case "date_sub", "datesub", "subdate", "days_sub", "months_sub" ->
                "value - n * INTERVAL '1 day', with the unit that you need";
            case "datediff", "date_diff", "timestampdiff" -> "date_diff('day', start, end), or end - start";
            case "last_day", "last_day_of_month" -> "(date_trunc('month', value) + INTERVAL '1 month - 1 day')::date";
            case "today", "curdate" -> "current_date";
            case "getdate", "sysdate" -> "now()";
            case "unix_timestamp", "to_unixtime", "epoch" -> "extract(epoch FROM value)";
            case "from_unixtime" -> "to_timestamp(seconds)";
            case "strftime", "date_format", "format_datetime", "from_timestamp" ->
                "to_char(value, 'YYYY-MM-DD HH24:MI:SS')";
            case "strptime", "date_parse", "parse_datetime", "str_to_date" ->
                "to_timestamp(text, 'YYYY-MM-DD HH24:MI:SS')";
            case "from_utc_timestamp", "to_utc_timestamp", "at_timezone", "convert_timezone" ->
                "value AT TIME ZONE 'Europe/Berlin'";
            case "datetrunc" -> "date_trunc('day', value)";
            case "datepart" -> "extract(year FROM value)";
            case "group_concat", "listagg" -> "string_agg(value, ',')";
            case "list", "collect_list" -> "array_agg(value)";
            case "collect_set" -> "array_agg(DISTINCT value)";
            case "approx_distinct", "ndv" -> "approx_count_distinct(value)";
            case "approx_quantile", "appx_median" -> "approx_percentile(value, 0.5)";
            case "median", "quantile", "quantile_disc" -> "percentile_disc(0.5) WITHIN GROUP (ORDER BY value)";
            case "quantile_cont", "percentile" -> "percentile_cont(0.5) WITHIN GROUP (ORDER BY value)";
            case "arbitrary" -> "any_value(value)";
            case "first", "last" -> "min_by(value, key) or max_by(value, key)";
            case "mean" -> "avg(value)";
            case "len", "char_len" -> "length(text), or cardinality(array)";
            case "size", "array_size" -> "cardinality(array)";
            case "instr", "locate", "charindex" -> "strpos(text, substring)";
            case "contains", "array_contains", "list_contains" -> "strpos(text, substring) > 0, or value = ANY (array)";
            case "ends_with" -> "text LIKE '%suffix'";
            case "lcase" -> "lower(text)";
            case "ucase" -> "upper(text)";
            case "split", "string_split", "str_split" -> "string_to_array(text, delimiter)";
            case "array_join" -> "array_to_string(array, delimiter)";
            case "element_at" -> "array[index]";
            case "explode" -> "unnest(array)";
            case "range", "sequence" -> "generate_series(start, stop)";
            case "regexp_extract" ->
                "regexp_substr(text, pattern), or substring(text FROM pattern) for the first group";
            case "json_extract", "json_extract_scalar", "json_extract_string", "get_json_object" ->
                "value -> 'key', or value ->> 'key' for text";
            case "rand" -> "random()";
            case "truncate" -> "trunc(value, decimals)";
            case "log2" -> "log(2, value)";
            case "typeof" -> "pg_typeof(value)";
            case "safe_cast", "try_to_number" -> "TRY_CAST(value AS type)";
            case "haversine", "st_distance_sphere", "earth_distance" ->
                "great_circle_distance(latitude1, longitude1, latitude2, longitude2)";
            default -> null;
        };
    }
}
