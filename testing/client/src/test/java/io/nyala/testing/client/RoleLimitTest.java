package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RoleLimitTest extends ClientTestBase {
    @BeforeEach
    void createUser() throws SQLException {
        execute("CREATE USER " + schemaName + " PASSWORD 'secret' CONNECTION LIMIT 2");
    }

    @Test
    void sessionsStartWithTheRolesSettingsUnlessTheClientOverridesThem() throws SQLException {
        alterRole(
                "SET statement_timeout = 90000",
                "SET app.tenant TO 'north'",
                "SET hedging = off",
                "RESET hedging",
                "PASSWORD 'secret'");
        try (Connection user = logIn("");
                Connection overriding = logIn("-c statement_timeout=1h")) {
            query(user, "RESET ALL");
            String sql =
                    "SELECT current_setting('statement_timeout'), current_setting('app.tenant'), current_setting('hedging')";
            assertThat(query(user, sql)).containsExactly("90s|north|on");
            assertThat(query(overriding, sql)).containsExactly("1h|north|on");
        }
    }

    @Test
    void refusesValuesWithWhichNoSessionCouldStart() {
        Map.of(
                        "SET statement_timeout = 'soon'", "22023",
                        "SET absent = 1", "42704",
                        "SET server_version = 1", "55P02",
                        "SET load_label = 'a'", "55P02",
                        "SET role = admin", "55P02",
                        "SET max_query_memory = '1MB'", "22023",
                        "SET max_concurrent_queries = 0", "22023",
                        "CONNECTION LIMIT -2", "22023")
                .forEach((clause, sqlState) -> assertFails("ALTER ROLE " + schemaName + " " + clause, sqlState));
    }

    @Test
    void aUserChangesTheirSettingsButNotTheirLimits() throws SQLException {
        alterRole("SET max_query_memory = '1GB'", "SET max_concurrent_queries = 3");
        String listing = "SELECT rolconnlimit, rolconfig FROM pg_roles WHERE rolname = '" + schemaName + "'";
        try (Connection user = logIn("")) {
            for (String clause :
                    List.of("RESET max_query_memory", "SET max_concurrent_queries = 9", "CONNECTION LIMIT -1")) {
                assertFails(user, "ALTER ROLE " + schemaName + " " + clause, "42501");
            }
            assertFails(user, "ALTER ROLE admin SET hedging = off", "42501");
            assertFails(user, "SET max_query_memory = '2GB'", "55P02");
            query(user, "ALTER ROLE " + schemaName + " SET TIME ZONE 'asia/tokyo'");
            assertThat(query(listing))
                    .containsExactly("2|{TimeZone=Asia/Tokyo,max_concurrent_queries=3,max_query_memory=1024MB}");
            query(user, "ALTER ROLE " + schemaName + " RESET ALL");
        }
        assertThat(query(listing)).containsExactly("2|{max_concurrent_queries=3,max_query_memory=1024MB}");
        alterRole("RESET ALL", "CONNECTION LIMIT -1");
        assertThat(query(listing)).containsExactly("-1|null");
    }

    @Test
    void limitsTheConnectionsOfARole() throws SQLException {
        try (Connection _ = logIn("");
                Connection _ = logIn("")) {
            assertThatThrownBy(() -> logIn("")).hasFieldOrPropertyWithValue("SQLState", "53300");
            alterRole("CONNECTION LIMIT 3");
            logIn("").close();
        }
    }

    private void alterRole(String... clauses) throws SQLException {
        for (String clause : clauses) {
            execute("ALTER ROLE " + schemaName + " " + clause);
        }
    }

    private Connection logIn(String options) throws SQLException {
        return openConnection(1, Map.of("user", schemaName, "password", "secret", "options", options));
    }
}
