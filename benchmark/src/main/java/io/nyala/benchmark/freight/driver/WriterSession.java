package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The session of one writer. With load labels, it repeats a write whose outcome is unknown, on another worker. */
final class WriterSession implements AutoCloseable {
    private static final int MAX_ATTEMPT_COUNT = 10;

    @FunctionalInterface
    interface Write {
        void sendWrite(Connection connection) throws SQLException, IOException;

        static Write ofSql(String sql) {
            return connection -> {
                try (Statement statement = connection.createStatement()) {
                    statement.execute(sql);
                }
            };
        }
    }

    private final List<String> urls;
    private final boolean usesLabels;
    private Connection connection;

    WriterSession(List<String> urls, boolean usesLabels) throws SQLException {
        this.urls = urls;
        this.usesLabels = usesLabels;
        connection = connectToAnyWorker(urls);
    }

    static Connection connectToAnyWorker(List<String> urls) throws SQLException {
        int firstIndex = ThreadLocalRandom.current().nextInt(urls.size());
        for (int attempt = 1; ; attempt++) {
            try {
                return BenchmarkCluster.openConnection(urls.get((firstIndex + attempt) % urls.size()));
            } catch (SQLException e) {
                if (attempt == urls.size()) {
                    throw e;
                }
            }
        }
    }

    /** Returns null if write has committed, and the error if it was refused. Throws if its outcome stays unknown. */
    @Nullable
    String commitWrite(Write write) throws SQLException, IOException {
        long label = ThreadLocalRandom.current().nextLong();
        for (int attempt = 1; ; attempt++) {
            try {
                if (usesLabels) {
                    Write.ofSql("SET load_label = '%x'".formatted(label)).sendWrite(connection);
                }
                write.sendWrite(connection);
                return null;
            } catch (SQLException e) {
                if (attempt == 1
                        && connection.isValid(0)
                        && !SqlState.STATEMENT_COMPLETION_UNKNOWN.getCode().equals(e.getSQLState())) {
                    return String.valueOf(e.getMessage());
                } else if (attempt > 1 && String.valueOf(e.getSQLState()).startsWith("42")) {
                    // The label or the column exists, or the column is gone, because an earlier attempt has committed.
                    return null;
                } else if (!usesLabels || attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                connection.close();
                connection = connectToAnyWorker(urls);
            }
        }
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
