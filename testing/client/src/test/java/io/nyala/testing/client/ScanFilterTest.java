package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A filter that the scan applies, with pruning and late materialization, keeps the rows that an aggregate's FILTER does. */
class ScanFilterTest extends ClientTestBase {
    private static final int ROW_COUNT = 300_000;
    private static final int CASE_COUNT = Integer.getInteger("nyala.scanFilterCount", 150);
    private static final List<String> OPERATORS =
            List.of("=", "<>", "<", "<=", ">", ">=", "IS DISTINCT FROM", "IS NOT DISTINCT FROM");

    /** @param literal returns the column's value around a row number */
    private record TestColumn(String name, IntFunction<String> literal) {}

    private static final List<TestColumn> COLUMNS = List.of(
            new TestColumn("id", Integer::toString),
            new TestColumn("sparse", Integer::toString),
            new TestColumn("ratio", row -> row % 9 == 0 ? "'NaN'" : (row / 8.0 - 100) + "::float8"),
            new TestColumn("price", row -> row / 100.0 + ""),
            new TestColumn("label", row -> "'" + "é".repeat(40) + (1_000_000 + row / 1000) + "'"),
            new TestColumn("code", row -> "'c" + row % 13 + "'"),
            new TestColumn("is_late", row -> row % 2 == 0 ? "true" : "false"),
            new TestColumn("added", row -> Integer.toString(row % 3)),
            new TestColumn("depot", row -> Integer.toString(row % 3)));

    @Test
    void randomFiltersKeepExactlyTheirRows() throws SQLException {
        execute(
                "CREATE TABLE t (id integer, sparse bigint, ratio real, price numeric(9,2), label text, code text, is_late boolean, depot integer) PARTITIONED BY (depot)",
                "INSERT INTO t SELECT i, CASE WHEN i / 20000 % 3 <> 0 AND i % 7 <> 0 THEN i END,"
                        + " CASE WHEN i % 50000 = 7 THEN 'NaN'::real ELSE i / 8.0 - 100 END, i / 100.0,"
                        + " repeat('é', 40) || (1000000 + i / 1000), nullif('c' || i % 13, 'c5'), i > 140000, i / 280000"
                        + " FROM generate_series(1, " + ROW_COUNT + ") AS i",
                "ALTER TABLE t ALTER COLUMN ratio TYPE double precision",
                "ALTER TABLE t ALTER COLUMN price TYPE numeric(22,3)",
                "ALTER TABLE t ADD COLUMN added integer",
                "INSERT INTO t (id, added) VALUES (0, 1)");
        Random random = new Random(1);
        String checksum = "id + coalesce(sparse, 1) + length(coalesce(code, '')) + coalesce(price, 0)";
        for (int index = 0; index < CASE_COUNT; index++) {
            String condition = createCondition(random, 2);
            assertThat(query("SELECT count(*), sum(%s), max(label) FROM t WHERE %s".formatted(checksum, condition)))
                    .as(condition)
                    .isEqualTo(query(createReferenceQuery(checksum, condition)));
        }
        assertThat(String.join(
                        "\n", query("EXPLAIN ANALYZE SELECT max(label) FROM t WHERE id BETWEEN 200000 AND 200010")))
                .contains("rows pruned by statistics");
    }

    /** The unfiltered count keeps the optimizer from moving the condition into the scan. */
    private static String createReferenceQuery(String checksum, String condition) {
        return """
            SELECT a, b, c FROM (
                SELECT count(*) FILTER (WHERE %2$s), sum(%1$s) FILTER (WHERE %2$s), max(label) FILTER (WHERE %2$s), count(*) FROM t
            ) AS sums (a, b, c, total) WHERE total > 0""".formatted(checksum, condition);
    }

    private static String createCondition(Random random, int depth) {
        TestColumn column = COLUMNS.get(random.nextInt(COLUMNS.size()));
        // Half of the literals lie at the edge of a page.
        int row = random.nextBoolean() ? random.nextInt(ROW_COUNT) : 16_384 * random.nextInt(19) + random.nextInt(2);
        String literal = column.literal.apply(row);
        return switch (random.nextInt(depth == 0 ? 6 : 16)) {
            case 0 -> column.name + (random.nextBoolean() ? " IS NULL" : " IS NOT NULL");
            case 1 ->
                "%s IN (%s, %s)"
                        .formatted(column.name, literal, random.nextBoolean() ? "NULL" : column.literal.apply(row / 2));
            case 2 -> "%s BETWEEN %s AND %s".formatted(column.name, literal, column.literal.apply(row + 5000));
            case 3 -> "id % " + (2 + row % 50) + " = 1";
            case 4, 5 -> column.name + " " + OPERATORS.get(random.nextInt(OPERATORS.size())) + " " + literal;
            case 6 -> "NOT (" + createCondition(random, depth - 1) + ")";
            case 7, 8, 9 ->
                "(" + createCondition(random, depth - 1) + " OR " + createCondition(random, depth - 1) + ")";
            default -> createCondition(random, depth - 1) + " AND " + createCondition(random, depth - 1);
        };
    }
}
