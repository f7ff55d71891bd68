package io.nyala.cli.cluster;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.storage.config.StorageConfig;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Follows the files that one member of replica sets hands over to workers: a draining worker, or a backup.
 *
 * @param repairBytesPerSecond the repair-rate that applies unless a worker reports a lower one
 */
public record FileHandover(Connection connection, String memberName, long repairBytesPerSecond) {
    private static final String IS_MEMBER = "? = ANY (replicas)";
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration BASE_PROGRESS_TIMEOUT = Duration.ofMinutes(10);

    /** Concurrent moves share the repair rate, so a handover may take this many times as long. */
    private static final long MAX_SLOWDOWN = 10;

    /** A higher setting may exceed what the disks deliver, and so does not shorten the timeout. */
    private static final long DEFAULT_REPAIR_RATE = StorageConfig.REPAIR_RATE_PER_DISK;

    /** For a caller that does not know the settings of the workers. */
    public FileHandover(Connection connection, String memberName) {
        this(connection, memberName, DEFAULT_REPAIR_RATE);
    }

    /** One step of a handover. */
    @FunctionalInterface
    public interface ProgressSource {
        /** Returns a line that describes the remaining work, or empty if there is none. */
        Optional<String> describeRemainder() throws SQLException;
    }

    public long countFiles() throws SQLException {
        return queryNumbers("count(*)", IS_MEMBER).getFirst();
    }

    public Set<Long> listFileIds() throws SQLException {
        return Set.copyOf(queryNumbers("file_id", IS_MEMBER));
    }

    /** @param activity starts each line of progress */
    public void awaitCompletion(String activity) throws SQLException, InterruptedException {
        awaitNoFile(activity, IS_MEMBER);
    }

    /** As awaitCompletion, and until every file has replicaCount replicas: the first workers to take it may be fewer. */
    public void awaitReplication(String activity, int replicaCount) throws SQLException, InterruptedException {
        awaitNoFile(activity, IS_MEMBER + " OR replica_count < " + replicaCount);
    }

    /** Returns when the member is the only replica of no file. */
    public void awaitOtherMembers(String activity) throws SQLException, InterruptedException {
        awaitNoFile(activity, IS_MEMBER + " AND replica_count = 1");
    }

    /** Polls source until it returns empty, and prints each new line. Throws if the line stays the same for computeProgressTimeout. */
    public void awaitProgress(ProgressSource source) throws SQLException, InterruptedException {
        Duration timeout = BASE_PROGRESS_TIMEOUT;
        String previousLine = "";
        long progressNanos = System.nanoTime();
        for (Optional<String> line = source.describeRemainder(); line.isPresent(); line = source.describeRemainder()) {
            if (!line.get().equals(previousLine)) {
                previousLine = line.get();
                System.out.println(previousLine);
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
                timeout = computeProgressTimeout();
                if (System.nanoTime() - progressNanos > timeout.toNanos()) {
                    throw new NyalaException(
                                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                                    "%s has handed over no file for %d minutes"
                                            .formatted(memberName, timeout.toMinutes()))
                            .withHint(
                                    "The workers keep trying. Check their logs, and nyala_replicas for the progress of a slow copy. A repeated \"node remove\" goes on waiting.");
                }
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** The metadata changes only when a whole replica set has moved, and that may hold all of the member's files. */
    public Duration computeProgressTimeout() throws SQLException {
        try (PreparedStatement statement = connection.prepareStatement("CALL system.estimate_handover(?)")) {
            statement.setString(1, memberName);
            ResultSet result = statement.executeQuery();
            result.next();
            return computeTimeout(
                    result.getLong("size_bytes"), Math.min(result.getLong("repair_rate"), repairBytesPerSecond));
        } catch (SQLException e) {
            if (!SqlState.UNDEFINED_FUNCTION.getCode().equals(e.getSQLState())) {
                throw e;
            }
            // A worker of an earlier release shows only the files of tables.
            return computeTimeout(
                    queryNumbers("coalesce(sum(size_bytes), 0)", IS_MEMBER).getFirst(), repairBytesPerSecond);
        }
    }

    private static Duration computeTimeout(long byteCount, long bytesPerSecond) {
        return BASE_PROGRESS_TIMEOUT.plusSeconds(
                MAX_SLOWDOWN * byteCount / Math.clamp(bytesPerSecond, 1, DEFAULT_REPAIR_RATE));
    }

    private void awaitNoFile(String activity, String condition) throws SQLException, InterruptedException {
        awaitProgress(() -> Optional.of(queryNumbers("count(*)", condition).getFirst())
                .filter(fileCount -> fileCount > 0)
                .map(fileCount -> activity + ": " + fileCount + " files left"));
    }

    /** Evaluates expression over the files that satisfy condition, which includes IS_MEMBER once. */
    private List<Long> queryNumbers(String expression, String condition) throws SQLException {
        try (PreparedStatement statement =
                connection.prepareStatement("SELECT %s FROM system.files WHERE %s".formatted(expression, condition))) {
            statement.setString(1, memberName);
            ResultSet result = statement.executeQuery();
            List<Long> numbers = new ArrayList<>();
            while (result.next()) {
                numbers.add(result.getLong(1));
            }
            return numbers;
        }
    }
}
