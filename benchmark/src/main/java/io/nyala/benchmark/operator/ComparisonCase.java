package io.nyala.benchmark.operator;

/** A query whose time goes to one operator. Its result is small, and depends on every row that the operator emits. */
enum ComparisonCase {
    SCAN_NUMBERS("SELECT sum(dense_key), sum(price), max(event_day) FROM facts"),
    SCAN_TEXT("SELECT min(unique_text), max(name) FROM facts WHERE id % 2 = 0"),
    SCAN_SELECTIVE("SELECT sum(price), max(name) FROM facts WHERE small_key = 7 AND label = 'label 3'"),
    SCAN_WIDE_ROWS("SELECT " + ComparisonData.formatWideColumns("max(%s)") + " FROM wide_rows WHERE id % 2 = 0"),
    SCAN_SMALL_FILES("SELECT label, sum(price) FROM small_files WHERE small_key < 50 GROUP BY label ORDER BY label"),
    GROUP_FEW_KEYS(createGrouping("label, small_key")),
    GROUP_SORTED_KEY(createGrouping("sorted_key")),
    GROUP_DENSE_KEY(createGrouping("dense_key")),
    GROUP_SPARSE_KEY(createGrouping("sparse_key")),
    GROUP_SKEWED_KEY(createGrouping("skewed_key")),
    GROUP_TEXT(createGrouping("name")),
    GROUP_UNIQUE_TEXT(createGrouping("unique_text")),
    GROUP_MIXED_KEYS(createGrouping("name, small_key, event_day")),
    GROUP_JOINED_TEXT("""
            SELECT count(*), max(total) FROM (
                SELECT sum(price) AS total FROM facts JOIN dimension d USING (dense_key)
                GROUP BY d.name, d.category, label) grouped"""),
    GROUP_ROLLUP(createGrouping("ROLLUP (label, small_key, event_day)")),
    DISTINCT_WIDE_ROWS("SELECT count(*) FROM (SELECT DISTINCT * FROM wide_rows) distinct_rows"),
    COUNT_DISTINCT("SELECT label, count(DISTINCT dense_key) FROM facts GROUP BY label ORDER BY label"),
    COUNT_DISTINCT_TWICE(
            "SELECT label, count(DISTINCT dense_key), count(DISTINCT name), sum(price) FROM facts GROUP BY label ORDER BY label"),
    GROUP_MEDIAN("""
            SELECT sum(median) FROM (
                SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY price) AS median FROM facts GROUP BY event_day) grouped"""),
    GROUP_ORDERED_TEXT("""
            SELECT max(labels) FROM (
                SELECT string_agg(label, ',' ORDER BY id) AS labels FROM facts GROUP BY dense_key) grouped"""),
    JOIN_DENSE_KEY(createJoin("f.dense_key = d.dense_key")),
    JOIN_SPARSE_KEY(createJoin("f.sparse_key = d.sparse_key")),
    JOIN_SKEWED_KEY(createJoin("f.skewed_key = d.dense_key")),
    JOIN_TWO_KEYS(createJoin("f.sparse_key = d.sparse_key AND f.dense_key = d.dense_key")),
    JOIN_TEXT(createJoin("f.name = d.name")),
    JOIN_LARGE_BUILD(
            "SELECT sum(a.price - b.price) FROM facts a JOIN facts b ON a.id = b.dense_key * 10 + b.small_key"),
    JOIN_FULL(
            "SELECT count(*), sum(price), sum(weight) FROM facts f FULL JOIN dimension d ON f.skewed_key = d.dense_key"),
    JOIN_ANTI(
            "SELECT count(*) FROM dimension d WHERE NOT EXISTS (SELECT 1 FROM facts f WHERE f.skewed_key = d.dense_key)"),
    JOIN_WIDE_ROWS("SELECT " + ComparisonData.formatWideColumns("max(b.%s)")
            + " FROM wide_rows a JOIN wide_rows b ON a.id = b.id + 1"),
    JOIN_INEQUALITY("""
            SELECT count(*) FROM facts f JOIN dimension d ON f.small_key BETWEEN d.dense_key AND d.dense_key + 2
            WHERE d.dense_key < 50"""),
    SET_EXCEPT(
            "SELECT count(*) FROM (SELECT sparse_key FROM facts EXCEPT SELECT sparse_key FROM dimension WHERE weight < 50) keys"),
    SORT_NUMBERS("SELECT id FROM facts ORDER BY price, id OFFSET :row_count - 10"),
    SORT_TEXT("SELECT id FROM facts ORDER BY name, unique_text, id OFFSET :row_count - 10"),
    SORT_WIDE_ROWS("SELECT * FROM wide_rows ORDER BY number_0, id OFFSET :wide_row_count - 10"),
    TOP_NUMBERS("SELECT id, name FROM facts ORDER BY price DESC, id LIMIT 100"),
    TOP_TEXT("SELECT id FROM facts ORDER BY name DESC, id LIMIT 100"),
    TOP_TIED_KEY("SELECT id FROM facts ORDER BY label, price, id LIMIT 100"),
    TOP_WIDE_ROWS("SELECT * FROM wide_rows ORDER BY number_0, id LIMIT 100"),
    TOP_PER_PARTITION("""
            SELECT sum(id) FROM (
                SELECT id, row_number() OVER (PARTITION BY event_day ORDER BY price, id) AS row_index FROM facts) ranked
            WHERE row_index <= 3"""),
    WINDOW_RANK(createWindow("rank() OVER (PARTITION BY dense_key ORDER BY price)")),
    WINDOW_SKEWED_KEY(createWindow("rank() OVER (PARTITION BY skewed_key ORDER BY price)")),
    WINDOW_TOTAL(createWindow("sum(price) OVER (PARTITION BY event_day)")),
    WINDOW_RUNNING_SUM(createWindow("sum(price) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING)")),
    WINDOW_SLIDING_MAX(createWindow("max(price) OVER (PARTITION BY label ORDER BY id ROWS 100 PRECEDING)")),
    WINDOW_LAG(createWindow("lag(price) OVER (PARTITION BY name ORDER BY id)")),
    FLAT_COLUMN("SELECT sum(speed) FROM readings"),
    STRUCT_FIELD("SELECT sum(gps.speed) FROM readings"),
    FLAT_NULLABLE_COLUMN("SELECT state, count(*) FROM readings GROUP BY 1 ORDER BY 1"),
    STRUCT_NULLABLE_FIELD("SELECT engine.status.state, count(*) FROM readings GROUP BY 1 ORDER BY 1"),
    STRUCT_FILTER("SELECT sum(gps.heading) FROM readings WHERE gps.speed < 1000 AND engine.status.state = 'state 3'"),
    MAP_SUBSCRIPT("SELECT tags['door'], count(*) FROM readings GROUP BY 1 ORDER BY 1"),
    LIST_SUBSCRIPT("SELECT sum(stops[2].minutes) FROM readings"),
    LIST_EXISTS(
            "SELECT count(*) FROM readings WHERE EXISTS (SELECT 1 FROM unnest(stops) AS u (stop) WHERE stop.code = 7)"),
    LIST_AGGREGATE("SELECT max((SELECT sum(stop.minutes) FROM unnest(stops) AS u (stop))) FROM readings"),
    LIST_UNNEST(
            "SELECT stop.code, sum(stop.minutes) FROM (SELECT unnest(stops) AS stop FROM readings) s GROUP BY 1 ORDER BY 1"),
    UNNEST("SELECT sum(element) FROM facts, unnest(ARRAY[small_key, dense_key, skewed_key]) AS elements (element)");

    private final String template;

    ComparisonCase(String template) {
        this.template = template;
    }

    String formatQuery(ComparisonData data) {
        return template.replace(":row_count", Long.toString(data.rowCount()))
                .replace(":wide_row_count", Long.toString(data.getWideRowCount()));
    }

    private static String createGrouping(String keys) {
        return "SELECT count(*), max(total) FROM (SELECT sum(price) AS total FROM facts GROUP BY %s) grouped"
                .formatted(keys);
    }

    private static String createJoin(String condition) {
        return "SELECT count(*), sum(price * weight) FROM facts f JOIN dimension d ON " + condition;
    }

    private static String createWindow(String call) {
        return "SELECT sum(result) FROM (SELECT %s AS result FROM facts) results".formatted(call);
    }
}
