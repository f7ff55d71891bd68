package io.nyala.benchmark.operator;

/** A query over the facts of ComparisonData in which one operator holds at least STATE_BYTES_PER_ROW for each row. */
enum SpillCase {
    GROUP("""
            SELECT count(*), max(total), max(last_name) FROM (
                SELECT sum(price) AS total, max(name) AS last_name FROM facts GROUP BY unique_text) grouped"""),
    COUNT_DISTINCT("SELECT label, count(DISTINCT unique_text || name) FROM facts GROUP BY label ORDER BY label"),
    GROUP_ORDERED("""
            SELECT max(texts) FROM (
                SELECT string_agg(unique_text || name, ',' ORDER BY id) AS texts FROM facts GROUP BY dense_key) grouped"""),
    GROUP_MEDIAN("""
            SELECT label, percentile_disc(0.5) WITHIN GROUP (ORDER BY unique_text || name) FROM facts
            GROUP BY label ORDER BY label"""),
    SORT("SELECT id, name, price FROM facts ORDER BY unique_text OFFSET :row_count - 10"),
    JOIN(createJoin("JOIN", "a.unique_text = b.unique_text")),
    JOIN_SKEWED(createJoin("JOIN", "a.skewed_key::bigint = b.id")),
    JOIN_FULL(createJoin("FULL JOIN", "a.id * 2 = b.id * 3")),
    JOIN_ANTI("""
            SELECT count(*), max(name) FROM facts a WHERE NOT EXISTS (
                SELECT 1 FROM facts b WHERE b.unique_text = a.unique_text AND b.name = a.name AND b.price > a.small_key)"""),
    WINDOW(createWindow("rank() OVER (PARTITION BY dense_key ORDER BY price)")),
    WINDOW_SKEWED(createWindow(
            "rank() OVER (PARTITION BY CASE WHEN small_key < 50 THEN -1 ELSE dense_key END ORDER BY price)")),
    WINDOW_SINGLE(createWindow("sum(small_key) OVER (ORDER BY id ROWS 100 PRECEDING)")),
    /** The volatile filter keeps the optimizer from scanning the table twice instead. */
    SHARED_RESULT("""
            WITH shared AS MATERIALIZED (SELECT id, unique_text, name, price, event_day FROM facts WHERE random() >= 0)
            SELECT max(unique_text), max(name), sum(price), max(event_day) FROM shared
            WHERE id < (SELECT max(id) FROM shared WHERE price < 100)""");

    static final int STATE_BYTES_PER_ROW = 85;

    private final String template;

    SpillCase(String template) {
        this.template = template;
    }

    String formatQuery(long rowCount) {
        return template.replace(":row_count", Long.toString(rowCount));
    }

    private static String createJoin(String kind, String condition) {
        return "SELECT count(*), max(least(a.unique_text, b.unique_text)), max(least(a.name, b.name)) FROM facts a %s facts b ON %s"
                .formatted(kind, condition);
    }

    private static String createWindow(String call) {
        return "SELECT sum(result), max(unique_text), max(name) FROM (SELECT unique_text, name, %s AS result FROM facts) results"
                .formatted(call);
    }
}
