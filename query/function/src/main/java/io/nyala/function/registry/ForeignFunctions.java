package io.nyala.function.registry;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Our spelling of functions that other SQL dialects have, for the hint of error 42883. Names share a spelling only if they
 * have the same result. MigrationTest evaluates each spelling, with its placeholders as column names.
 */
public final class ForeignFunctions {
    private static final Map<String, String> SPELLINGS_BY_NAME = new HashMap<>();

    static {
        addSpelling("nvl", "coalesce(value, fallback)");
        addSpelling("isnull", "coalesce(value, fallback), or value IS NULL for one argument");
        addSpelling("nvl2", "if(value IS NOT NULL, result, fallback)");
        addSpelling("iff iif", "if(condition, result, fallback)");
        addSpelling("zeroifnull", "coalesce(value, 0)");
        addSpelling("nullifzero", "nullif(value, 0)");
        addSpelling("dayofweek", "extract(dow FROM value) + 1, which counts from 1 on Sunday, as Impala and Spark do");
        addSpelling("weekday", "isodow(value) - 1, which counts from 0 on Monday, as Spark does");
        addSpelling("dow", "isodow(value), which counts from 1 on Monday, as Trino does");
        addSpelling("dayname", "to_char(value, 'FMDay'), or to_char(value, 'Dy') for Spark's abbreviation");
        addSpelling("monthname", "to_char(value, 'FMMonth'), or to_char(value, 'Mon') for Spark's abbreviation");
        addSpelling(
                "date_add dateadd adddate days_add timestampadd",
                "value + n * INTERVAL '1 day', with the unit that you need");
        addSpelling("date_sub subdate days_sub", "value - n * INTERVAL '1 day', with the unit that you need");
        addSpelling("months_add add_months", "value + n * INTERVAL '1 month'");
        addSpelling("months_sub", "value - n * INTERVAL '1 month'");
        addSpelling(
                "datediff date_diff",
                "date_diff('day', start, stop) for datediff(stop, start); the order of the arguments differs");
        addSpelling(
                "timestampdiff datesub",
                "trunc(extract(epoch FROM stop - start) / 86400) for the whole days between two timestamps");
        addSpelling("last_day last_day_of_month", "(date_trunc('month', value) + INTERVAL '1 month - 1 day')::date");
        addSpelling("today curdate", "current_date");
        addSpelling("getdate sysdate", "now()");
        addSpelling("unix_timestamp", "floor(extract(epoch FROM value))::bigint");
        addSpelling("to_unixtime epoch", "extract(epoch FROM value)");
        addSpelling(
                "from_unixtime",
                "to_timestamp(seconds), or to_timestamp(seconds)::timestamp::text for the text of Impala and Spark");
        addSpelling("strftime date_format format_datetime from_timestamp", "to_char(value, 'YYYY-MM-DD HH24:MI:SS')");
        addSpelling("strptime date_parse parse_datetime str_to_date", "to_timestamp(text, 'YYYY-MM-DD HH24:MI:SS')");
        addSpelling("from_utc_timestamp", "value::timestamp AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Berlin'");
        String repeatedHour = ", which takes the second occurrence of a repeated hour. For the first, as in Spark, use "
                + "least(value::timestamp AT TIME ZONE source_zone, (value::timestamp - interval '1 hour') "
                + "AT TIME ZONE source_zone + interval '1 hour') AT TIME ZONE target_zone";
        addSpelling(
                "to_utc_timestamp", "value::timestamp AT TIME ZONE 'Europe/Berlin' AT TIME ZONE 'UTC'" + repeatedHour);
        addSpelling(
                "convert_timezone",
                "value::timestamp AT TIME ZONE source_zone AT TIME ZONE target_zone" + repeatedHour);
        addSpelling(
                "at_timezone",
                "value::timestamptz AT TIME ZONE 'Europe/Berlin', which returns the local time without its zone");
        addSpelling("datetrunc", "date_trunc('day', value)");
        addSpelling("datepart", "extract(year FROM value)");
        addSpelling("group_concat listagg", "string_agg(value, separator ORDER BY key)");
        addSpelling("list", "array_agg(value)");
        addSpelling("collect_list", "coalesce(array_agg(value) FILTER (WHERE value IS NOT NULL), '{}')");
        addSpelling("collect_set", "coalesce(array_agg(DISTINCT value) FILTER (WHERE value IS NOT NULL), '{}')");
        addSpelling("approx_distinct ndv", "approx_count_distinct(value)");
        addSpelling("approx_quantile appx_median", "approx_percentile(value, 0.5)");
        addSpelling("median quantile quantile_disc", "percentile_disc(0.5) WITHIN GROUP (ORDER BY value)");
        addSpelling("quantile_cont percentile", "percentile_cont(0.5) WITHIN GROUP (ORDER BY value)");
        addSpelling("arbitrary", "any_value(value)");
        addSpelling("first", "min_by(value, key), which skips NULL values");
        addSpelling("last", "max_by(value, key), which skips NULL values");
        addSpelling("mean", "avg(value)");
        addSpelling("len char_len", "length(text), or cardinality(elements) for an array");
        addSpelling("size array_size", "cardinality(elements)");
        addSpelling("instr", "strpos(text, part)");
        addSpelling("locate charindex", "strpos(text, part); the order of the arguments differs");
        addSpelling("contains", "strpos(text, part) > 0, or value = ANY (elements) for an array");
        addSpelling("array_contains list_contains", "value = ANY (elements)");
        addSpelling("ends_with", "right(text, length(part)) = part");
        addSpelling("lcase", "lower(text)");
        addSpelling("ucase", "upper(text)");
        addSpelling(
                "split",
                "string_to_array(text, separator), which has no element for empty text, or"
                        + " regexp_split_to_array(text, pattern) as in Spark");
        addSpelling("string_split str_split", "string_to_array(text, separator), which has no element for empty text");
        addSpelling("array_join", "array_to_string(elements, separator)");
        addSpelling("element_at", "elements[n], or elements[cardinality(elements) + 1 + n] if n is negative");
        addSpelling("explode", "unnest(elements)");
        addSpelling("range", "generate_series(start, stop - 1)");
        addSpelling("sequence", "ARRAY(SELECT generate_series(start, stop, if(start <= stop, 1, -1)))");
        addSpelling(
                "regexp_extract",
                "regexp_substr(text, pattern, 1, 1, '', n) for group n, which is NULL without a"
                        + " match; Spark returns ''");
        addSpelling("json_extract", "value::json -> 'key'");
        addSpelling("json_extract_scalar json_extract_string get_json_object", "value::json ->> 'key'");
        addSpelling("rand", "random()");
        addSpelling("truncate", "trunc(value::numeric, n)");
        addSpelling("log2", "log(2, value::numeric)");
        addSpelling("typeof", "pg_typeof(value)");
        addSpelling("safe_cast", "TRY_CAST(value AS numeric), with the type that you need");
        addSpelling(
                "try_to_number",
                "TRY_CAST(value AS numeric), or to_number(value, '9,999') for a template, which can fail");
        addSpelling(
                "haversine st_distance_sphere earth_distance",
                "great_circle_distance(latitude1, longitude1, latitude2, longitude2), which returns kilometers");
    }

    private ForeignFunctions() {}

    public static Set<String> getNames() {
        return Set.copyOf(SPELLINGS_BY_NAME.keySet());
    }

    static @Nullable String findSpelling(String name) {
        return SPELLINGS_BY_NAME.get(name);
    }

    /** @param names separated by spaces */
    private static void addSpelling(String names, String spelling) {
        for (String name : names.split(" ", -1)) {
            SPELLINGS_BY_NAME.put(name, spelling);
        }
    }
}
