package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The query cache holds no result with the name of an object. */
class CachedNameTest extends ClientTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {"json_agg(%s)", "json_agg(%s) OVER ()", "json_object_agg('key', %s)", "json_agg(ARRAY[%s])"})
    void aggregateOfARegclassFollowsARename(String call) throws SQLException {
        execute("CREATE TABLE former (n int)", "CREATE TABLE t AS SELECT 'former'::regclass::oid::bigint AS table_oid");
        String sql = "SELECT " + call.formatted("table_oid::oid::regclass") + " FROM t";
        for (int count = 0; count < 3; count++) {
            assertThat(query(sql).getFirst()).contains("former");
        }
        execute("ALTER TABLE former RENAME TO renamed");

        assertThat(query(sql).getFirst()).contains("renamed");
    }
}
