package io.nyala.benchmark.kernel;

/** One representative query per kernel or function family, over SampleTable. */
public enum KernelCase {
    RANGE_FILTER(Form.FILTER, "day BETWEEN DATE '2024-03-01' AND DATE '2024-12-31'"),
    CONJUNCTION_FILTER(Form.FILTER, "day < DATE '2024-06-01' AND discount BETWEEN 0.05 AND 0.07 AND quantity < 24"),
    DISJUNCTION_FILTER(Form.FILTER, "quantity < 10 OR discount > 0.08 OR day < DATE '2024-02-01'"),
    COLUMN_COMPARISON(Form.FILTER, "quantity < bucket"),
    FLOAT_FILTER(Form.FILTER, "weight > 500"),
    INTEGER_IN_LIST(Form.FILTER, "quantity IN (3, 9, 14, 19, 23, 36, 45, 49)"),
    TEXT_EQUALITY(Form.FILTER, "code = 'c-417'"),
    TEXT_IN_LIST(Form.FILTER, "code IN ('c-417', 'c-12', 'c-903', 'c-555')"),
    LIKE_PREFIX(Form.FILTER, "remark LIKE 'a1%'"),
    LIKE_CONTAINS(Form.FILTER, "remark LIKE '%abc%12%'"),
    ILIKE(Form.FILTER, "remark ILIKE '%ABC%'"),
    INTEGER_ARITHMETIC(Form.PROJECTION, "id * 3 + quantity - bucket"),
    INTEGER_MODULO(Form.PROJECTION, "id % 97"),
    DECIMAL_ARITHMETIC(Form.PROJECTION, "price * (1 - discount) * (1 + discount)"),
    DECIMAL_DIVISION(Form.PROJECTION, "price / (discount + 1)"),
    FLOAT_ARITHMETIC(Form.PROJECTION, "weight * 1.5 + weight / 3"),
    ROUND(Form.PROJECTION, "round(price, 1)"),
    MATH(Form.PROJECTION, "sqrt(weight) + ln(weight + 1)"),
    CASE(Form.PROJECTION, "CASE WHEN quantity < 25 THEN price ELSE 0.00 END"),
    MIXED_SCALE_CASE(Form.PROJECTION, "CASE WHEN quantity < 25 THEN price ELSE 0 END"),
    COALESCE(Form.PROJECTION, "coalesce(optional, quantity)"),
    GREATEST(Form.PROJECTION, "greatest(quantity, bucket)"),
    EXTRACT_YEAR(Form.PROJECTION, "extract(year FROM day)"),
    TRUNCATE_HOUR(Form.PROJECTION, "date_trunc('hour', moment)"),
    TRUNCATE_MONTH(Form.PROJECTION, "date_trunc('month', moment)"),
    ADD_INTERVAL(Form.PROJECTION, "moment + INTERVAL '1 day'"),
    SUBTRACT_TIMESTAMPS(Form.PROJECTION, "extract(epoch FROM moment - TIMESTAMP '2024-01-01')"),
    TIME_ZONE(Form.PROJECTION, "moment AT TIME ZONE 'America/New_York'"),
    SUBSTRING(Form.PROJECTION, "substring(remark, 3, 8)"),
    LENGTH(Form.PROJECTION, "length(remark)"),
    UPPER(Form.PROJECTION, "upper(remark)"),
    CONCATENATE(Form.PROJECTION, "code || ':' || remark"),
    REPLACE(Form.PROJECTION, "replace(remark, 'a', 'xy')"),
    PAD(Form.PROJECTION, "lpad(code, 10, '0')"),
    MD5(Form.PROJECTION, "md5(code)"),
    INTEGER_TO_TEXT(Form.PROJECTION, "CAST(id AS text)"),
    TEXT_TO_INTEGER(Form.PROJECTION, "CAST(digits AS integer)"),
    TEXT_TO_DECIMAL(Form.PROJECTION, "CAST(digits AS numeric(12,2))"),
    TEXT_TO_TIMESTAMP(Form.PROJECTION, "CAST(moment_text AS timestamp)"),
    FLOAT_TO_DECIMAL(Form.PROJECTION, "CAST(weight AS numeric(12,2))"),
    REGEX_MATCH(Form.FILTER, "remark ~ 'a[0-9]+f$'", "regexp_matches(remark, 'a[0-9]+f$')"),
    REGEX_LITERAL(Form.FILTER, "remark ~ 'abc'", "regexp_matches(remark, 'abc')"),
    REGEX_REPLACE(Form.PROJECTION, "regexp_replace(code, '[0-9]+', 'n')"),
    FORMAT_TIMESTAMP(Form.PROJECTION, "to_char(moment, 'YYYY-MM-DD')", "strftime(moment, '%Y-%m-%d')"),
    REGEX_CASE_INSENSITIVE(Form.FILTER, "remark ~* 'AB[C-F]{2}'", "regexp_matches(remark, 'AB[C-F]{2}', 'i')"),
    REGEX_REPLACE_ALL(Form.PROJECTION, "regexp_replace(remark, '[a-f]+', '', 'g')"),
    REGEX_GROUP(
            Form.PROJECTION, "substring(moment_text, '-([0-9]+) ')", "regexp_extract(moment_text, '-([0-9]+) ', 1)"),
    SIMILAR_TO(Form.FILTER, "code SIMILAR TO 'c-(1|2)[0-9]+'"),
    DECIMAL_MODULO(Form.PROJECTION, "price % 7"),
    ROUNDED_QUOTIENT(Form.PROJECTION, "round(price / (discount + 1), 2)"),
    QUOTIENT_FILTER(Form.FILTER, "price / (discount + 1) > 500"),
    DECIMAL_ROOT(Form.PROJECTION, "sqrt(price)"),
    DECIMAL_LOGARITHM(Form.PROJECTION, "ln(price + 1)"),
    DECIMAL_SQUARE(Form.PROJECTION, "power(price, 2)"),
    DECIMAL_SIGN(Form.PROJECTION, "sign(price)"),
    FLOAT_POWER(Form.PROJECTION, "power(weight, 1.5)"),
    COMMON_DIVISOR(Form.PROJECTION, "gcd(id, quantity)"),
    NULLIF(Form.PROJECTION, "nullif(quantity, 7)"),
    TEXT_CASE(Form.PROJECTION, "CASE WHEN quantity < 25 THEN code ELSE 'other' END"),
    FLOAT_TO_TEXT(Form.PROJECTION, "CAST(weight AS text)"),
    DECIMAL_TO_TEXT(Form.PROJECTION, "CAST(price AS text)"),
    TIMESTAMP_TO_TEXT(Form.PROJECTION, "CAST(moment AS text)"),
    TEXT_TO_FLOAT(Form.PROJECTION, "CAST(price_text AS double precision)"),
    TEXT_TO_NUMERIC(Form.PROJECTION, "CAST(price_text AS numeric)"),
    INTEGER_TO_REAL(Form.PROJECTION, "CAST(id AS real)"),
    FLOAT_TO_NUMERIC(Form.PROJECTION, "CAST(weight AS numeric)"),
    BOOLEAN_TO_INTEGER(Form.PROJECTION, "CAST(quantity < 25 AS integer)"),
    PARSE_TIMESTAMP(
            Form.PROJECTION,
            "to_timestamp(moment_text, 'YYYY-MM-DD HH24:MI:SS')",
            "strptime(moment_text, '%Y-%m-%d %H:%M:%S')"),
    FORMAT_NUMBER(Form.PROJECTION, "to_char(price, 'FM999,990.00')", "format('{:,.2f}', price)"),
    FORMAT(Form.PROJECTION, "format('%s: %s', code, quantity)", "printf('%s: %d', code, quantity)"),
    EPOCH_TO_TIMESTAMP(Form.PROJECTION, "to_timestamp(id)"),
    MAKE_DATE(Form.PROJECTION, "make_date(2024, quantity % 12 + 1, bucket % 28 + 1)"),
    AGE(Form.PROJECTION, "age(moment, TIMESTAMP '2020-05-17')"),
    DATE_BIN(
            Form.PROJECTION,
            "date_bin('15 minutes', moment, TIMESTAMP '2020-01-01')",
            "time_bucket(INTERVAL '15 minutes', moment, TIMESTAMP '2020-01-01')"),
    TIMESTAMP_DIFFERENCE(Form.FILTER, "moment - TIMESTAMP '2024-01-01' > INTERVAL '100 days'"),
    ADD_INTERVAL_MULTIPLE(Form.PROJECTION, "moment + quantity * INTERVAL '1 hour'"),
    SPLIT_PART(Form.PROJECTION, "split_part(moment_text, ' ', 2)"),
    POSITION(Form.PROJECTION, "strpos(remark, 'ab')"),
    TRIM(Form.PROJECTION, "trim(BOTH '0123456789' FROM remark)"),
    REVERSE(Form.PROJECTION, "reverse(remark)"),
    TRANSLATE(Form.PROJECTION, "translate(remark, 'abc', 'xy')"),
    REPEAT(Form.PROJECTION, "repeat(code, 3)"),
    CONCATENATE_WITH_SEPARATOR(Form.PROJECTION, "concat_ws(',', code, quantity, remark)"),
    SPLIT_TO_ARRAY(Form.PROJECTION, "string_to_array(moment_text, ':')"),
    ARRAY_SUBSCRIPT(Form.PROJECTION, "(ARRAY[quantity, bucket])[quantity % 2 + 1]"),
    ANY_OF_ARRAY(Form.FILTER, "7 = ANY (ARRAY[quantity, bucket])"),
    JSON_MEMBER(Form.PROJECTION, "document ->> 'code'"),
    DECIMAL_VARIANCE(Form.AGGREGATE, "var_samp(price)"),
    GROUPED_MAX_TEXT(Form.GROUPED_AGGREGATE, "max(remark)"),
    SUM(Form.AGGREGATE, "sum(price)"),
    MAX(Form.AGGREGATE, "max(id)"),
    MAX_TEXT(Form.AGGREGATE, "max(remark)"),
    STANDARD_DEVIATION(Form.AGGREGATE, "stddev(weight)"),
    APPROXIMATE_DISTINCT(Form.AGGREGATE, "approx_count_distinct(id)"),
    SUM_OF_QUOTIENTS(Form.AGGREGATE, "sum(price / (discount + 1))"),
    GROUPED_CORRELATION(Form.GROUPED_AGGREGATE, "corr(weight, id)"),
    GROUPED_ARRAY(Form.GROUPED_AGGREGATE, "array_agg(id)", "length(array_agg(id))"),
    GROUPED_STRING(Form.GROUPED_AGGREGATE, "string_agg(code, ',')", "strlen(string_agg(code, ','))"),
    GROUPED_MEDIAN(Form.GROUPED_AGGREGATE, "percentile_cont(weight, 0.5)", "quantile_cont(weight, 0.5)"),
    GROUPED_MODE(Form.GROUPED_AGGREGATE, "mode(code)"),
    GROUPED_APPROXIMATE_MEDIAN(
            Form.GROUPED_AGGREGATE, "approx_percentile(weight, 0.5)", "approx_quantile(weight, 0.5)"),
    GROUPED_SUM(Form.GROUPED_AGGREGATE, "sum(price)"),
    GROUPED_NULLABLE_AVERAGE(Form.GROUPED_AGGREGATE, "avg(optional)"),
    GROUPED_MIN(Form.GROUPED_AGGREGATE, "min(weight)");

    enum Form {
        FILTER,
        PROJECTION,
        AGGREGATE,
        /** Grouped by the column bucket, whose values serve as group ids. */
        GROUPED_AGGREGATE
    }

    final Form form;
    final String expression;
    private final String duckDbExpression;

    KernelCase(Form form, String expression) {
        this(form, expression, expression);
    }

    KernelCase(Form form, String expression, String duckDbExpression) {
        this.form = form;
        this.expression = expression;
        this.duckDbExpression = duckDbExpression;
    }

    /** The count consumes the results without a transfer to the client. */
    String getDuckDbQuery() {
        return switch (form) {
            case FILTER -> "SELECT count(*) FROM sample WHERE " + duckDbExpression;
            case PROJECTION -> "SELECT count(" + duckDbExpression + ") FROM sample";
            case AGGREGATE -> "SELECT " + duckDbExpression + " FROM sample";
            case GROUPED_AGGREGATE -> "SELECT " + duckDbExpression + " FROM sample GROUP BY bucket";
        };
    }
}
