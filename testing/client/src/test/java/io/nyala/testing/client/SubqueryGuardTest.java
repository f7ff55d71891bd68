package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.nyala.testing.harness.KnownBug;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The guards that subquery/guards.slt cannot have, because they do not hold yet. */
class SubqueryGuardTest extends ClientTestBase {
    @BeforeEach
    void createTables() throws SQLException {
        execute(
                "CREATE TABLE shipment AS SELECT i AS id, i - 1 AS quantity FROM generate_series(1, 3) i",
                "CREATE TABLE depot AS SELECT i AS id, 10 AS price FROM generate_series(1, 3) i");
    }

    @Test
    @KnownBug(id = "answer-61", failure = "division by zero")
    void guardOnBothSidesOfAFullJoinHolds() {
        assertThatCode(() -> query("""
                SELECT count(*) FROM shipment FULL JOIN depot ON depot.id = shipment.id AND CASE WHEN quantity * price <> 0
                    THEN (SELECT max(price / quantity) FROM depot WHERE id <= shipment.id) > 0 END""")).doesNotThrowAnyException();
    }

    @Test
    @KnownBug(id = "answer-61", failure = "division by zero")
    void volatileGuardInARecursiveTermHolds() {
        assertThatCode(() -> query("""
                WITH RECURSIVE walk (n) AS (SELECT 2 UNION ALL SELECT n - 1 FROM walk WHERE CASE WHEN n * (random() + 1) > 0
                    THEN (SELECT max(price / n) FROM depot WHERE id >= n) > 0 END)
                SELECT count(*) FROM walk""")).doesNotThrowAnyException();
    }
}
