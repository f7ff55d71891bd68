package io.nyala.benchmark.freight.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

class SessionPoolTest {
    @Test
    void sessionOfADeadWorkerOpensOnTheNext() throws Exception {
        try (SessionPool pool = createPool(2)) {
            pool.openSessions(1);
            SessionPool.Session session = pool.takeSession();
            pool.returnSession(session);
            assertThat(session.index()).isEqualTo(2);
        }
    }

    @Test
    void failsIfNoWorkerAnswers() {
        assertThatThrownBy(() -> createPool(Integer.MAX_VALUE).openSessions(1))
                .hasRootCauseMessage("connection refused");
    }

    private static SessionPool createPool(int deadWorkerCount) {
        return new SessionPool(
                index -> {
                    if (index < deadWorkerCount) {
                        throw new SQLException("connection refused");
                    }
                    return DriverManager.getConnection("jdbc:duckdb:");
                },
                1,
                List.of());
    }
}
