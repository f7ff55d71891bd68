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
    @KnownBug(id = "answer-1605", failure = "division by zero")
    void guardOnBothSidesOfALeftJoinHoldsForTheOperandOfIn() {
        assertThatCode(() -> query("""
                SELECT count(*) FROM shipment LEFT JOIN depot ON depot.id = shipment.id
                    AND CASE WHEN quantity * price > 0 THEN 6 / quantity IN (SELECT id FROM depot) END""")).doesNotThrowAnyException();
    }
}
