package io.nyala.benchmark.freight;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.freight.data.ColdTables;
import io.nyala.benchmark.freight.data.FileGenerator;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.LiveShipments;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.query.FreightQuery;
import io.nyala.benchmark.freight.query.QueryClass;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FreightQueryTest {
    private static final int WRITE_COUNT = 6;
    private static final int QUERIES_PER_CLASS = 60;

    @Test
    void expectedRowsOfEveryTemplateMatchDuckDb(@TempDir Path directory) throws Exception {
        FreightData data = new FreightData(7, 0.0005, false);
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            loadTables(statement, directory, data.getHotTables());
            for (int writeIndex = 0; writeIndex < WRITE_COUNT; writeIndex++) {
                String sql = LiveShipments.formatWrite(data, writeIndex);
                if (sql.startsWith("INSERT OVERWRITE")) {
                    statement.execute("DELETE FROM shipments WHERE ship_day = '%s'"
                            .formatted(FreightData.getDate(FreightData.DAY_COUNT)));
                }
                statement.execute(sql.replace("INSERT OVERWRITE", "INSERT INTO"));
            }
            Set<String> templatesWithRows = new HashSet<>();
            for (QueryClass queryClass : QueryClass.values()) {
                for (int seed = 0; seed < QUERIES_PER_CLASS; seed++) {
                    FreightQuery query = FreightQuery.createQuery(data, 1, queryClass, seed);
                    if (!compareRows(statement, query).isEmpty()) {
                        templatesWithRows.add(query.templateName());
                    }
                }
            }
            assertThat(templatesWithRows).hasSize(27);
        }
    }

    @Test
    void expectedRowsOfColdTablesMatchDuckDb(@TempDir Path directory) throws Exception {
        FreightData data = new FreightData(7, 0.02, true);
        String tableName = ColdTables.getTableName(200);
        List<FreightQuery> queries = IntStream.range(0, 200_000)
                .mapToObj(seed -> FreightQuery.createQuery(data, 1, QueryClass.LOOKUP, seed))
                .filter(query -> query.sql().contains(tableName))
                .toList();
        assertThat(queries.stream().map(FreightQuery::templateName).distinct()).hasSize(3);
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                Statement statement = connection.createStatement()) {
            loadTables(statement, directory, List.of(data.coldTables.getTable(200)));
            for (FreightQuery query : queries) {
                assertThat(compareRows(statement, query)).isNotEmpty();
            }
        }
    }

    private static List<String> compareRows(Statement statement, FreightQuery query) throws SQLException {
        try (ResultSet result = statement.executeQuery(query.sql())) {
            List<String> rows = AnswerChecker.readRows(result);
            assertThat(query.expectedRows()
                            .apply(query.liveTable() == FreightQuery.LiveTable.SHIPMENTS ? WRITE_COUNT : 0))
                    .as(query.sql())
                    .isEqualTo(rows);
            return rows;
        }
    }

    private static void loadTables(Statement statement, Path directory, List<TableSpec> tables) throws SQLException {
        new FileGenerator(1, Map.of(), directory.resolve("staging"), directory).generateTables(tables);
        for (TableSpec table : tables) {
            statement.execute("CREATE TABLE %s AS FROM read_parquet('%s/**/*.parquet', hive_partitioning = true)"
                    .formatted(table.name(), directory.resolve(table.name())));
        }
    }
}
