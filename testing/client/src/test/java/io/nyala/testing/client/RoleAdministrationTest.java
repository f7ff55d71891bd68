package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** CREATEROLE, the ADMIN option and VALID UNTIL. Each "@" stands for a unique prefix. */
class RoleAdministrationTest extends ClientTestBase {
    private Connection helpDesk;

    @BeforeEach
    void createRoles() throws SQLException {
        runSql(connection, """
                CREATE USER @desk CREATEROLE PASSWORD 'password'; CREATE ROLE @analysts; CREATE ROLE @payroll;
                CREATE ROLE @root SUPERUSER; GRANT @analysts TO @desk WITH ADMIN OPTION""");
        helpDesk = logIn("desk");
        runSql(helpDesk, "CREATE USER @kim PASSWORD 'password' IN ROLE @analysts");
    }

    @AfterEach
    void closeHelpDesk() throws SQLException {
        helpDesk.close();
    }

    @Test
    void creatorManagesItsRolesWithoutInheritingFromThem() throws SQLException {
        runSql(
                helpDesk,
                "ALTER ROLE @kim NOLOGIN CONNECTION LIMIT 2; ALTER ROLE @kim SET search_path = x; REVOKE @analysts FROM @kim");
        assertThat(
                        runSql(
                                helpDesk,
                                "SELECT rolcanlogin, rolcreaterole, rolconfig, pg_has_role(oid, 'usage') FROM pg_roles WHERE rolname = '@kim'"))
                .containsExactly("f|f|{search_path=x}|f");
        assertThat(runSql(
                        helpDesk,
                        "SELECT admin_option FROM pg_auth_members WHERE pg_get_userbyid(roleid) = '@analysts'"))
                .containsExactly("t");
        runSql(helpDesk, "DROP ROLE @kim");
    }

    @Test
    void createRoleGainsNoOtherPrivilege() throws SQLException {
        assertDenied(
                helpDesk,
                "GRANT @payroll TO @desk",
                "GRANT pg_monitor TO @kim",
                "CREATE ROLE @other IN ROLE @payroll",
                "CREATE ROLE @other SUPERUSER",
                "CREATE ROLE @other BYPASSRLS",
                "ALTER ROLE @kim SUPERUSER",
                "ALTER ROLE @desk BYPASSRLS",
                "ALTER ROLE @payroll LOGIN PASSWORD 'x'",
                "ALTER ROLE admin PASSWORD 'x'",
                "ALTER ROLE @payroll SET search_path = x",
                "ALTER ROLE @kim SET max_concurrent_queries = 9",
                "ALTER ROLE @analysts SET external_groups = 'all'",
                "DROP ROLE @payroll");
        try (Connection kim = logIn("kim")) {
            assertDenied(
                    kim,
                    "CREATE ROLE @other",
                    "GRANT @analysts TO @payroll",
                    "ALTER ROLE @kim CREATEROLE",
                    "ALTER ROLE @kim VALID UNTIL 'infinity'");
        }
        runSql(connection, "GRANT @root TO @analysts");
        assertDenied(helpDesk, "ALTER ROLE @kim PASSWORD 'x'", "GRANT @kim TO @payroll");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER ROLE @desk NOCREATEROLE",
                "REVOKE ADMIN OPTION FOR @analysts FROM @desk",
                "REVOKE @analysts FROM @desk",
                "GRANT @root TO @analysts"
            })
    void openTransactionDoesNotOutlastItsAuthority(String change) throws SQLException {
        runSql(helpDesk, "BEGIN; CREATE USER @late IN ROLE @analysts");
        runSql(connection, change);
        assertFails(helpDesk, "COMMIT", "40001");
        assertDenied(helpDesk, "CREATE USER @late IN ROLE @analysts");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TABLE item (id int)",
                "VIEW item AS SELECT 1",
                "MATERIALIZED VIEW item AS SELECT 1 AS id",
                "FUNCTION item() RETURNS int RETURN 1"
            })
    void newOwnerNeedsCreateOnTheSchema(String definition) throws SQLException {
        String alter = "ALTER " + definition.substring(0, definition.indexOf("item")) + "item OWNER TO ";
        runSql(connection, "GRANT ALL ON SCHEMA " + schemaName + " TO @kim; SET ROLE @kim");
        runSql(connection, "CREATE " + definition);
        assertDenied(connection, alter + "@analysts");
        runSql(connection, "RESET ROLE; GRANT CREATE ON SCHEMA " + schemaName + " TO @analysts; SET ROLE @kim");
        runSql(connection, alter + "@analysts; RESET ROLE");
        runSql(connection, alter + "@payroll");
    }

    @Test
    void expiredPasswordPermitsNoLoginAndEndsNoSession() throws SQLException {
        try (Connection kim = logIn("kim")) {
            runSql(helpDesk, "SET TIME ZONE 'Asia/Tokyo'; ALTER ROLE @kim VALID UNTIL '2020-01-01'");
            runSql(kim, "ALTER ROLE @kim PASSWORD 'password'");
            assertThat(runSql(kim, "SELECT valuntil = '2019-12-31 15:00Z' FROM pg_user WHERE usename = current_user"))
                    .containsExactly("t");
        }
        assertThatThrownBy(() -> logIn("kim")).hasFieldOrPropertyWithValue("SQLState", "28P01");
        runSql(helpDesk, "ALTER ROLE @kim VALID UNTIL 'infinity'");
        logIn("kim").close();
        assertFails("ALTER ROLE " + schemaName + "_kim VALID UNTIL 'soon'", "22007");
        assertFails("ALTER ROLE admin VALID UNTIL '2020-01-01'", "42501");
    }

    private Connection logIn(String name) throws SQLException {
        return openConnection(1, Map.of("user", schemaName + "_" + name, "password", "password"));
    }

    private List<String> runSql(Connection target, String sql) throws SQLException {
        return query(target, sql.replace("@", schemaName + "_"));
    }

    private void assertDenied(Connection target, String... statements) {
        for (String sql : statements) {
            assertFails(target, sql.replace("@", schemaName + "_"), "42501");
        }
    }
}
