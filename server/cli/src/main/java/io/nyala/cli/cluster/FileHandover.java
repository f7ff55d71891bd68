package io.nyala.cli.cluster;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;

/** Follows the files that one member of replica sets hands over to workers: a draining worker, or a backup. */
public record FileHandover(Connection connection, String memberName) {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(10);

    public long countFiles() throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT count(*) FROM system.files WHERE ? = ANY (replicas)")) {
            statement.setString(1, memberName);
            ResultSet result = statement.executeQuery();
            result.next();
            return result.getLong(1);
        }
    }

    /** @param activity starts each line of progress */
    public void awaitCompletion(String activity) throws SQLException, InterruptedException {
        long previousCount = Long.MAX_VALUE;
        long progressNanos = System.nanoTime();
        for (long fileCount = countFiles(); fileCount > 0; fileCount = countFiles()) {
            if (fileCount < previousCount) {
                System.out.println(activity + ": " + fileCount + " files left");
                previousCount = fileCount;
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
                throw new NyalaException(
                                SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                "%s has handed over no file for %d minutes"
                                        .formatted(memberName, PROGRESS_TIMEOUT.toMinutes()))
                        .withHint("The workers keep trying; check their logs.");
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
