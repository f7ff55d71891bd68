package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Queries whose plans, partial states and shuffled rows pass between all workers, and so between two releases during an upgrade. */
final class MixedReleaseQueries {
    private static final List<String> QUERIES = List.of(
            "SELECT day, count(*), count(weight), sum(weight), avg(weight), min(code), max(id) FROM parcels GROUP BY 1 ORDER BY 1",
            "SELECT customer_id, sum(weight) FROM parcels GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20",
            "SELECT count(*), sum(total) FROM (SELECT customer_id, status, sum(id) AS total FROM parcels GROUP BY 1, 2) groups",
            "SELECT code, count(*) FROM parcels GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
            "SELECT status, count(DISTINCT customer_id), count(DISTINCT code), approx_count_distinct(id) FROM parcels GROUP BY 1 ORDER BY 1",
            "SELECT segment, count(*), sum(weight) FROM parcels JOIN customers USING (customer_id) WHERE segment < 5 GROUP BY 1 ORDER BY 1",
            "SELECT a.status, count(*), sum(b.weight) FROM parcels a LEFT JOIN parcels b ON a.id = b.id * 3 GROUP BY 1 ORDER BY 1",
            "SELECT count(*) FROM customers WHERE customer_id NOT IN (SELECT customer_id FROM parcels WHERE day = 3)",
            "SELECT sum(gap) FROM (SELECT id - lag(id) OVER (PARTITION BY customer_id ORDER BY id) AS gap FROM parcels) gaps",
            "SELECT * FROM parcels WHERE code = 'code 77' ORDER BY id");

    private final LocalCluster cluster;
    private final List<List<List<@Nullable String>>> expectedAnswers;

    /** Creates the tables, and records the answers of the running release. */
    MixedReleaseQueries(LocalCluster cluster) throws SQLException {
        this.cluster = cluster;
        cluster.executeSql(0, """
                CREATE TABLE parcels PARTITIONED BY (day) AS
                SELECT id, id * 7919 % 40000 AS customer_id, nullif(id % 1000 / 8.0, 0)::numeric(9, 3) AS weight,
                    'status ' || id % 5 AS status, 'code ' || id % 50021 AS code, id % 16 AS day
                FROM generate_series(1::bigint, 400000) id;
                CREATE TABLE customers AS SELECT id AS customer_id, id % 11 AS segment FROM generate_series(0::bigint, 39999) id""");
        cluster.executeSql(0, "CREATE INDEX ON parcels (code)");
        cluster.executeSql(0, "DELETE FROM parcels WHERE id % 1009 = 0");
        expectedAnswers = runQueries(0);
        assertThat(expectedAnswers).noneMatch(List::isEmpty);
    }

    /** Runs the queries on the first worker, which is upgraded first, and on the last. */
    void checkAnswers() throws SQLException {
        assertThat(runQueries(0)).isEqualTo(expectedAnswers);
        assertThat(runQueries(cluster.getWorkerNames().size() - 1)).isEqualTo(expectedAnswers);
    }

    private List<List<List<@Nullable String>>> runQueries(int coordinatorIndex) throws SQLException {
        try (Connection connection = cluster.openConnection(coordinatorIndex)) {
            LocalCluster.executeSql(connection, "SET query_cache = off; SET node_opening_micros = 0");
            List<List<List<@Nullable String>>> answers = new ArrayList<>();
            for (String query : QUERIES) {
                answers.add(LocalCluster.executeSql(connection, query));
            }
            return answers;
        }
    }
}
