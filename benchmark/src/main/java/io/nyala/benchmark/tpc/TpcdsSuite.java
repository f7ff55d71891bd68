package io.nyala.benchmark.tpc;

import io.nyala.benchmark.suite.QuerySuite;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.ColumnType;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * TPC-DS, with the generator of the Maven artifact io.trino.tpcds:tpcds and the query texts of Spark's test artifact.
 * Queries 14, 23, 24 and 39 have two parts each, which gives 103 statements.
 */
public record TpcdsSuite(double scaleFactor) implements QuerySuite {
    private static final int QUERY_COUNT = 99;
    private static final Set<Integer> TWO_PART_QUERIES = Set.of(14, 23, 24, 39);
    /** The files per unit of scale factor. */
    private static final Map<Table, Double> FILE_RATES = Map.of(
            Table.STORE_SALES, 3.2,
            Table.CATALOG_SALES, 1.6,
            Table.WEB_SALES, 0.8,
            Table.INVENTORY, 1.6,
            Table.STORE_RETURNS, 0.8,
            Table.CATALOG_RETURNS, 0.4,
            Table.WEB_RETURNS, 0.4);

    @Override
    public String getName() {
        return QuerySuite.formatName("tpcds", scaleFactor);
    }

    @Override
    public List<TableDefinition> listTables() {
        return Table.getBaseTables().stream()
                .filter(table -> table != Table.DBGEN_VERSION)
                .map(this::defineTable)
                .toList();
    }

    @Override
    public Map<String, String> readQueries() {
        Map<String, String> queries = new LinkedHashMap<>();
        for (int number = 1; number <= QUERY_COUNT; number++) {
            for (String suffix : TWO_PART_QUERIES.contains(number) ? List.of("a", "b") : List.of("")) {
                String name = number + suffix;
                queries.put(name, translateQuery(QuerySuite.readResource("/tpcds/q" + name + ".sql")));
            }
        }
        return queries;
    }

    /** Rewrites Spark's dialect to standard SQL, and states the NULL order, whose default differs between engines. */
    private static String translateQuery(String sparkText) {
        String text = sparkText
                .replaceAll("--.*", "")
                .replace('`', '"')
                .replace(") at,", ") \"at\",")
                // Trino's concat returns NULL for a NULL argument, which the other engines skip.
                .replace(
                        "concat(c_last_name, ', ', c_first_name)",
                        "coalesce(c_last_name, '') || ', ' || coalesce(c_first_name, '')")
                .replaceAll("(?i)interval (\\d+) days?", "INTERVAL '$1' DAY")
                .replaceAll("(?i)('\\d{4}-\\d\\d-\\d\\d')(?!\\s+AS DATE)", "DATE $1")
                .replaceAll("(?i)\\bDESC\\b", "DESC NULLS LAST")
                .strip();
        if (text.contains("currency_rank")) {
            // Query 49 ranks by a quotient. Each engine rounds a decimal quotient differently, which changes ties.
            text = text.replace("DECIMAL(15, 4)", "DOUBLE PRECISION");
        }
        // PostgreSQL allows an output name in ORDER BY only by itself, not inside an expression.
        return text.contains("WHEN lochierarchy")
                ? text.replaceFirst("(?s)(.*)(ORDER BY.*)", "SELECT * FROM ($1) ranked $2")
                : text;
    }

    private TableDefinition defineTable(Table table) {
        Double fileRate = FILE_RATES.get(table);
        return new TableDefinition(
                table.getName(),
                Arrays.stream(table.getColumns())
                        .map(column ->
                                new ColumnDefinition(getQueryName(column.getName()), formatType(column.getType())))
                        .toList(),
                fileRate == null ? 1 : (int) Math.max(TpchSuite.MIN_FILE_COUNT, Math.round(fileRate * scaleFactor)),
                (partIndex, partCount) -> generateRows(table, partIndex, partCount));
    }

    /** The queries follow an older version of the specification than the generator. */
    private static String getQueryName(String generatorName) {
        return generatorName.equals("c_last_review_date_sk") ? "c_last_review_date" : generatorName;
    }

    private Stream<List<String>> generateRows(Table table, int partIndex, int partCount) {
        Session session = Session.getDefaultSession().withScale(scaleFactor).withTable(table);
        long rowCount = session.getScaling().getRowCount(table);
        Results results = Results.constructResults(
                table, rowCount * partIndex / partCount + 1, rowCount * (partIndex + 1) / partCount, session);
        return StreamSupport.stream(results.spliterator(), false).map(List::getFirst);
    }

    private static String formatType(ColumnType type) {
        return switch (type.getBase()) {
            case IDENTIFIER -> "bigint";
            case INTEGER -> "integer";
            case DATE -> "date";
            case DECIMAL ->
                "decimal(%d,%d)"
                        .formatted(
                                type.getPrecision().orElseThrow(),
                                type.getScale().orElseThrow());
            case VARCHAR, CHAR, TIME -> "varchar";
        };
    }
}
