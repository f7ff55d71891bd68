package io.nyala.cli;

import io.nyala.cli.cluster.FileHandover;
import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that manage the workers of a running cluster. */
@Command(name = "node", description = "Manages the workers of a running cluster.")
final class NodeCommand {
    /** The handover is under way, or a concurrent commit has outdated the verification. */
    private static final List<String> RETRIED_STATES =
            List.of(SqlState.OBJECT_IN_USE.getCode(), SqlState.SERIALIZATION_FAILURE.getCode());

    /** The stopped workers for which a drain may wait, or an empty string. */
    private static final String AWAITED_WORKERS_QUERY = """
            SELECT CASE WHEN count(*) FILTER (WHERE state = 'alive') < 3
                THEN coalesce(string_agg(name, ', ' ORDER BY name) FILTER (WHERE state <> 'alive'), '') ELSE '' END
            FROM system.nodes WHERE name <> ? AND lifecycle = 'active'""";

    @Command(
            name = "remove",
            description = "Retires a worker permanently. A running worker first hands over its files, and then exits.")
    void removeWorker(
            @Mixin ConnectionOptions options,
            @Parameters(paramLabel = "NAME", description = "The worker's name.") String name)
            throws SQLException, InterruptedException {
        try (Connection connection = options.openConnection("nyala node remove")) {
            FileHandover handover = new FileHandover(connection, name);
            String state = queryText(
                    connection, "SELECT coalesce(min(state), 'unknown') FROM system.nodes WHERE name = ?", name);
            if (state.equals("unknown") && handover.countFiles() == 0) {
                throw new NyalaException(SqlState.UNDEFINED_OBJECT, "the cluster has no worker named " + name)
                        .withHint("SELECT name FROM system.nodes lists the workers.");
            }
            if (queryCount(
                            connection,
                            "SELECT count(*) FROM system.nodes WHERE name <> ? AND state = 'alive' AND lifecycle = 'active'",
                            name)
                    == 0) {
                throw new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "cannot remove " + name + ": no other worker is alive");
            }
            if (state.equals("alive")) {
                setLifecycle(connection, name, "draining");
                String stoppedNames = queryText(connection, AWAITED_WORKERS_QUERY, name);
                if (!stoppedNames.isEmpty()) {
                    System.out.println(
                            "Fewer than three other workers are running, so the drain can wait until you start or remove: "
                                    + stoppedNames);
                }
                handover.awaitCompletion("Draining " + name);
            } else {
                System.out.println("Verifying the other replicas of the files of " + name + ".");
            }
            handover.awaitProgress(() -> tryRemoval(connection, name));
            System.out.println("Removed " + name + ".");
            if (!state.equals("alive")) {
                System.out.println(
                        "If half or more of the witnesses are lost, writes still wait for them; \"nyala recover\" shows what to do.");
            }
        }
    }

    /** Returns what the draining worker has yet to hand over, or empty once it is removed. */
    private static Optional<String> tryRemoval(Connection connection, String name) throws SQLException {
        try {
            setLifecycle(connection, name, "removed");
            return Optional.empty();
        } catch (PSQLException e) {
            ServerErrorMessage error = e.getServerErrorMessage();
            if (error == null || !RETRIED_STATES.contains(e.getSQLState())) {
                throw e;
            }
            return Optional.ofNullable(error.getMessage());
        }
    }

    /** The commit does not wait for the witnesses, because the worker may be one whose loss blocks them. */
    private static void setLifecycle(Connection connection, String name, String lifecycle) throws SQLException {
        try (PreparedStatement setting = connection.prepareStatement("SET sync_mode = off");
                PreparedStatement call = connection.prepareStatement("CALL system.set_worker_lifecycle(?, ?)")) {
            setting.execute();
            call.setString(1, name);
            call.setString(2, lifecycle);
            call.execute();
        }
    }

    private static long queryCount(Connection connection, String sql, String name) throws SQLException {
        return Long.parseLong(queryText(connection, sql, name));
    }

    private static String queryText(Connection connection, String sql, String name) throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement(sql)) {
            statement.setString(1, name);
            ResultSet result = statement.executeQuery();
            result.next();
            return result.getString(1);
        }
    }
}
