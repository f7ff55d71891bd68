package io.nyala.testing.client;

import io.nyala.testing.harness.LocalCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;

/** One copy of the objects of TransactionKind.SETUP. */
final class PairFixture implements AutoCloseable {
    static final String SUCCESS = "00000";

    private static final AtomicInteger LAST_NUMBER = new AtomicInteger();

    private final String prefix = "p" + LAST_NUMBER.incrementAndGet() + "x";
    private volatile String lastErrorMessage = "";
    private final Connection connection;

    PairFixture(Connection connection) throws SQLException {
        this.connection = connection;
        for (String sql : TransactionKind.SETUP) {
            query(sql);
        }
    }

    List<String> query(String sql) throws SQLException {
        return ClientTestBase.query(connection, sql.replace("@", prefix));
    }

    /** Returns SUCCESS or the SQLSTATE. Throws an error that no concurrent transaction can cause. */
    String trySql(Connection session, String sql) throws SQLException {
        try {
            LocalCluster.executeSql(session, sql.replace("@", prefix));
            return SUCCESS;
        } catch (SQLException e) {
            if (String.valueOf(e.getSQLState()).matches("null|08.*|XX.*|40003|57P03|42601")) {
                throw e;
            }
            lastErrorMessage = String.valueOf(e.getMessage());
            return e.getSQLState();
        }
    }

    /** Returns the message of the last error of trySql. */
    String getLastErrorMessage() {
        return lastErrorMessage;
    }

    /** Returns the schemas, the roles, and the definition, owner, grants, comment and rows of each relation. */
    Set<String> readState() throws SQLException {
        List<String> entries = new ArrayList<>(query("""
                SELECT nspname, pg_get_userbyid(nspowner), nspacl::text FROM pg_namespace WHERE nspname LIKE '@%'
                UNION ALL SELECT rolname, rolsuper::text, '' FROM pg_roles WHERE rolname LIKE '@%'
                UNION ALL SELECT name, 'group of', role_names::text FROM system.resource_groups WHERE name LIKE '@%'
                UNION ALL SELECT pg_get_userbyid(member), 'in', pg_get_userbyid(roleid) FROM pg_auth_members
                WHERE pg_get_userbyid(member) LIKE '@%'"""));
        for (String relation : query("""
                SELECT nspname || '.' || relname, pg_get_userbyid(relowner), obj_description(c.oid, 'pg_class'),
                    btrim(relacl::text, '{}'), relkind
                FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname LIKE '@%'""")) {
            String name = relation.substring(0, relation.indexOf('|'));
            entries.add(new TreeSet<>(Arrays.asList(relation.split("[|,]", -1))).toString());
            if (relation.endsWith("|i")) {
                continue;
            }
            entries.addAll(query("SHOW CREATE TABLE " + name));
            try {
                entries.add(name + query("TABLE " + name).stream().sorted().toList());
            } catch (SQLException e) {
                entries.add(name + " fails with " + e.getSQLState());
            }
        }
        return new TreeSet<>(
                entries.stream().map(entry -> entry.replace(prefix, "")).toList());
    }

    @Override
    public void close() throws SQLException {
        query(TransactionKind.TEARDOWN);
    }
}
