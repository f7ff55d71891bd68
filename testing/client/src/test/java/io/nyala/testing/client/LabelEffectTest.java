package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A repetition under a load label succeeds only while the effect of the first execution stands. "@" is a role, "$" the schema. */
class LabelEffectTest extends ClientTestBase {
    private static final String STATE_QUERY = """
            SELECT concat(c.oid, relname, relowner, relacl, obj_description(c.oid, 'pg_class'), attname, attnum, attnotnull)
            FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relnamespace = current_schema::regnamespace
            UNION ALL SELECT n::text FROM t ORDER BY 1""";

    private Connection job;

    @BeforeEach
    void createObjects() throws SQLException {
        job = openConnection(1, Map.of("preferQueryMode", "simple"));
        query(renewLabel(job), expandRole("""
                CREATE TABLE t (n int NOT NULL, salary int); INSERT INTO t VALUES (1, 90000);
                CREATE TABLE u (n int, note text); CREATE ROLE @; CREATE ROLE @_group"""));
        query(job, "SET load_label = '" + schemaName + "'");
    }

    @AfterEach
    void dropRoles() throws SQLException {
        job.close();
        execute(expandRole("DROP SCHEMA %1$s CASCADE; CREATE SCHEMA %1$s; DROP ROLE @, @_group".formatted(schemaName)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            REVOKE SELECT ON t FROM @ | GRANT SELECT ON t TO @
            GRANT SELECT ON t TO @ | REVOKE ALL ON t FROM @
            INSERT INTO t VALUES (2); REVOKE SELECT ON t FROM PUBLIC | GRANT SELECT ON t TO PUBLIC
            REVOKE @_group FROM @ | GRANT @_group TO @
            ALTER ROLE @ NOSUPERUSER | ALTER ROLE @ SUPERUSER
            ALTER ROLE @ PASSWORD 'first password' | ALTER ROLE @ PASSWORD 'second password'
            ALTER ROLE @ SET statement_timeout = 5 | ALTER ROLE @ RESET ALL
            ALTER TABLE t OWNER TO @ | ALTER TABLE t OWNER TO @_group
            ALTER TABLE t DROP COLUMN salary | DROP TABLE t; CREATE TABLE t AS SELECT 1 n, 2 salary
            ALTER TABLE t DROP COLUMN IF EXISTS bonus | ALTER TABLE t ADD bonus int
            ALTER TABLE t ADD bonus int | ALTER TABLE t DROP bonus
            ALTER TABLE t ALTER n DROP NOT NULL | DROP TABLE t; CREATE TABLE t (n int NOT NULL)
            ALTER TABLE t RENAME salary TO pay | ALTER TABLE t RENAME pay TO salary
            ALTER TABLE t ADD PRIMARY KEY (n) | ALTER TABLE t DROP CONSTRAINT t_pkey
            ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey | ALTER TABLE t ADD PRIMARY KEY (n)
            DROP TABLE u; CREATE TABLE u (n int PRIMARY KEY) | ALTER TABLE u DROP CONSTRAINT u_pkey
            DROP TABLE u; CREATE TABLE u (n int NOT NULL) | ALTER TABLE u ADD PRIMARY KEY (n)
            COMMENT ON TABLE t IS 'loading' | COMMENT ON TABLE t IS 'ready'
            COMMENT ON ROLE @ IS 'loading' | COMMENT ON ROLE @ IS 'ready'
            CREATE OR REPLACE VIEW v AS SELECT n FROM t WHERE false | CREATE OR REPLACE VIEW v AS SELECT n FROM t
            CREATE OR REPLACE VIEW v AS SELECT * FROM t | ALTER TABLE t ADD bonus int
            CREATE OR REPLACE VIEW v AS SELECT n FROM t | ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t
            DROP ROLE @_group; CREATE ROLE @_group | ALTER ROLE @_group SUPERUSER
            DROP ROLE @_group; CREATE ROLE @_group | GRANT @_group TO @
            DROP TABLE u; CREATE TABLE u (n int) | ALTER TABLE u ADD salary int
            DROP TABLE u; CREATE TABLE u (n int) | GRANT SELECT ON u TO @
            COMMENT ON DATABASE nyala IS 'loading' | COMMENT ON DATABASE nyala IS NULL
            DROP TABLE u | UNDROP TABLE u
            DROP POLICY IF EXISTS p ON t; CREATE POLICY p ON t USING (n < salary) | ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME salary TO n; ALTER TABLE t RENAME x TO salary
            DROP TABLE u; CREATE TABLE u (n int); CREATE POLICY p ON u USING (n = 1) | ALTER POLICY p ON u USING (n = 2)
            DROP TABLE u; CREATE TABLE u (n int); CREATE POLICY p ON u USING (n = 1) | ALTER POLICY p ON u WITH CHECK (n = 1)
            DROP TABLE u; CREATE TABLE u (n int); CREATE POLICY p ON u USING (n = 1) | ALTER POLICY p ON u TO @
            DROP POLICY IF EXISTS p ON t; CREATE POLICY p ON t USING (n IN (SELECT n FROM u)) | ALTER TABLE u RENAME TO x; CREATE TABLE u (n int)
            DROP TABLE IF EXISTS v | CREATE TABLE v (n int)
            ALTER TABLE u RENAME TO v | ALTER TABLE v RENAME TO u
            TRUNCATE t | DROP TABLE t; CREATE TABLE t AS SELECT 1 n
            INSERT INTO u VALUES (2); TRUNCATE t | DROP TABLE t; CREATE TABLE t AS SELECT 1 n
            DROP TABLE IF EXISTS v; INSERT INTO t VALUES (2) | DROP TABLE t; CREATE TABLE t (n int NOT NULL, salary int)
            """)
    void repetitionFailsAfterItsEffectWasUndone(String sql, String reversal) throws SQLException {
        query(renewLabel(job), expandRole(sql));
        query(renewLabel(job), expandRole(reversal));
        List<String> expectedState = query(STATE_QUERY);

        assertFails(renewLabel(job), expandRole(sql), "42710").hasMessageContaining("has changed since");

        assertThat(query(STATE_QUERY)).isEqualTo(expectedState);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            REVOKE SELECT ON t FROM @ | GRANT INSERT ON t TO @
            ALTER DEFAULT PRIVILEGES FOR ROLE @_group IN SCHEMA $ GRANT SELECT ON TABLES TO @ | ALTER DEFAULT PRIVILEGES FOR ROLE @_group IN SCHEMA $ GRANT INSERT ON TABLES TO @
            ALTER ROLE @ PASSWORD 'first password' | ALTER ROLE @ LOGIN
            ALTER TABLE t DROP COLUMN IF EXISTS salary | ALTER TABLE t ADD bonus int
            TRUNCATE t | INSERT INTO t VALUES (2); ALTER TABLE t ADD bonus int
            ALTER TABLE t DROP CONSTRAINT IF EXISTS t_pkey; ALTER TABLE t ADD PRIMARY KEY (n) | ALTER TABLE t ADD bonus int
            ALTER TABLE u DROP IF EXISTS id; ALTER TABLE u ADD id int; ALTER TABLE u ADD PRIMARY KEY (id) | ALTER TABLE u ADD bonus int
            DROP TABLE u; CREATE TABLE u (n int PRIMARY KEY) | INSERT INTO u VALUES (2)
            CREATE OR REPLACE VIEW v AS SELECT n FROM t | COMMENT ON VIEW v IS 'ready'
            ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u; GRANT SELECT ON t TO @ | GRANT INSERT ON u TO @
            ALTER TABLE t RENAME n TO x; ALTER TABLE t RENAME salary TO n; ALTER TABLE t RENAME x TO salary | ALTER TABLE t ADD bonus int
            DROP TABLE t; CREATE TABLE t AS SELECT 1 n; ALTER TABLE t ADD bonus int; GRANT SELECT ON t TO @ | INSERT INTO t VALUES (2)
            DROP TABLE t CASCADE; CREATE TABLE t AS SELECT 1 n; CREATE VIEW v AS TABLE t | GRANT INSERT ON u TO @
            ALTER TABLE t ADD pay bigint; UPDATE t SET pay = salary; ALTER TABLE t DROP salary; ALTER TABLE t RENAME pay TO salary | ALTER TABLE t ADD bonus int
            DROP ROLE @_group; CREATE ROLE @_group; GRANT @_group TO @ | ALTER ROLE @ LOGIN
            DROP TABLE u; CREATE TABLE u (n int); CREATE ROLLUP r AS SELECT n, count(*) FROM u GROUP BY 1 | INSERT INTO u VALUES (2)
            DROP TABLE u CASCADE; CREATE TABLE u (n int); CREATE MATERIALIZED VIEW v AS TABLE u | INSERT INTO u VALUES (2)
            DROP TABLE u; DROP ROLE @_group; CREATE ROLE @_group; CREATE TABLE u (n int); CREATE POLICY p ON u TO @_group USING (n = 1) | INSERT INTO u VALUES (2)
            DROP FUNCTION IF EXISTS g; DROP FUNCTION IF EXISTS f; CREATE FUNCTION f() RETURNS int RETURN 1; CREATE FUNCTION g() RETURNS int RETURN f() | INSERT INTO u VALUES (2)
            ALTER TABLE u DROP IF EXISTS id; ALTER TABLE u ADD id int; CREATE INDEX i ON u (id) | INSERT INTO u VALUES (2)
            """)
    void repetitionIsSkippedAfterAnUnrelatedChange(String sql, String laterSql) throws SQLException {
        query(renewLabel(job), expandRole(sql));
        query(renewLabel(job), expandRole(laterSql));
        List<String> expectedState = query(STATE_QUERY);

        query(renewLabel(job), expandRole(sql));

        assertThat(query(STATE_QUERY)).isEqualTo(expectedState);
    }

    private String expandRole(String sql) {
        return sql.replace("@", schemaName + "_role").replace("$", schemaName);
    }
}
