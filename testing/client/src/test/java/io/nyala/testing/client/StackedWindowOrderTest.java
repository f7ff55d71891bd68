package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** The order of a sorted subquery in a select list with several windows. */
class StackedWindowOrderTest extends ClientTestBase {
    @Test
    void orderReachesAWindowThatFollowsAPartitionedOne() throws SQLException {
        execute("CREATE TABLE scans AS SELECT i AS id, i % 3 AS depot FROM generate_series(1, 100) i");

        assertThat(query("""
                SELECT id, total
                FROM (SELECT id, count(*) OVER (PARTITION BY depot) AS total, row_number() OVER () AS number
                      FROM (SELECT * FROM scans ORDER BY id DESC) s) w
                WHERE number <> 101 - id"""))
                .as("the rows whose number does not follow the subquery's order")
                .isEmpty();
    }
}
