package io.nyala.testing.fault.history;

import io.nyala.testing.fault.history.Event.Call;
import io.nyala.testing.fault.history.Event.Outcome;
import io.nyala.testing.fault.history.Event.RowGroup;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyIn;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** One JDBC connection at a time, whose reads and writes are recorded in the history. Confined to one thread. */
final class Client implements AutoCloseable {
    private static final AtomicInteger SESSION_COUNT = new AtomicInteger();
    private static final String COMPLETION_UNKNOWN = "40003";
    private static final int MAX_PAUSE_SECONDS = 8;

    private final HistoryFile history;
    private final String schemaName;
    private final Duration timeout;
    private final int maxAttemptCount;
    private @Nullable Connection connection;
    private String coordinator = "";
    private int session = SESSION_COUNT.incrementAndGet();
    private long highestVersion;
    private long connectedMillis;
    private boolean hasWriteAfterLastRead;

    Client(HistoryFile history, String schemaName, Duration timeout, int maxAttemptCount) {
        this.history = history;
        this.schemaName = schemaName;
        this.timeout = timeout;
        this.maxAttemptCount = maxAttemptCount;
    }

    boolean isConnected() {
        return connection != null;
    }

    /**
     * Replaces the connection, and returns false if endpoint does not accept one.
     *
     * @param isShuffleForced makes joins repartition both inputs
     * @param isSessionCarried continues the session through min_metadata_version
     */
    boolean connectTo(WorkerUri endpoint, boolean isShuffleForced, boolean isSessionCarried) {
        close();
        if (!isSessionCarried || hasWriteAfterLastRead) {
            session = SESSION_COUNT.incrementAndGet();
            highestVersion = 0;
            hasWriteAfterLastRead = false;
        }
        try {
            connectedMillis = history.getElapsedMillis();
            connection = endpoint.openConnection(timeout);
            coordinator = endpoint.name();
            executeSql("SET search_path = " + schemaName);
            // Small tables then involve as many workers as large ones would.
            executeSql("SET node_opening_micros = 0");
            executeSql("SET max_query_attempts = " + maxAttemptCount);
            executeSql("SET min_metadata_version = " + highestVersion);
            // A cached result runs no fragment, so half of the sessions do without the cache.
            executeSql("SET query_cache = " + (session % 2 == 0 ? "on" : "off"));
            if (isShuffleForced) {
                executeSql("SET disabled_optimizer_rules = 'broadcast_joins'");
            }
            return true;
        } catch (SQLException e) {
            if (isStatementError(e) && e.getSQLState().matches("(22|42|28|3D)...")) {
                throw new IllegalStateException("cannot configure a session on " + endpoint.name(), e);
            }
            close();
            return false;
        }
    }

    /** Returns whether the read succeeded. */
    boolean runRead(List<Probe> probes, boolean isFinal) {
        Event.Read read = executeRead(Probe.createQuery(probes), probes, isFinal);
        history.appendEvent(read);
        if (read.call().error() == null) {
            highestVersion = Math.max(highestVersion, read.version());
            hasWriteAfterLastRead = false;
        }
        return read.call().error() == null;
    }

    void runCacheableRead(Probe probe) {
        history.appendEvent(new Event.CacheableRead(executeRead(probe.createCacheableQuery(), List.of(probe), false)));
    }

    /** As runCacheableRead, with a named statement, whose plan the coordinator may reuse. */
    void runPreparedRead(Probe probe) {
        history.appendEvent(
                new Event.CacheableRead(executeRead(probe.createCacheableQuery(), List.of(probe), false, true)));
    }

    void runPastRead(Probe probe, long version) {
        Event.Read read = executeRead(probe.createPastQuery(version), List.of(probe), false);
        history.appendEvent(new Event.PastRead(
                read.call().error() == null
                        ? read
                        : new Event.Read(
                                read.call(), read.probes(), read.maxAttemptCount(), false, version, read.rowGroups())));
    }

    /** Returns the highest metadata version that the session has read. */
    long getHighestVersion() {
        return highestVersion;
    }

    private Event.Read executeRead(String sql, List<Probe> probes, boolean isFinal) {
        return executeRead(sql, probes, isFinal, false);
    }

    private Event.Read executeRead(String sql, List<Probe> probes, boolean isFinal, boolean isPrepared) {
        long startMillis = history.getElapsedMillis();
        long version = -1;
        String error = null;
        Map<RowGroup, BitSet> idsByValues = new LinkedHashMap<>();
        List<RowGroup> groups = new ArrayList<>();
        try (PreparedStatement statement = Objects.requireNonNull(connection).prepareStatement(sql)) {
            statement.unwrap(PGStatement.class).setPrepareThreshold(isPrepared ? 1 : 0);
            ResultSet rows = statement.executeQuery();
            while (rows.next()) {
                if (rows.getString(1).equals(Probe.VERSION_LABEL)) {
                    version = rows.getLong(3);
                    continue;
                }
                RowGroup values = new RowGroup(Probe.valueOf(rows.getString(1)), rows.getLong(3), rows.getLong(4), "");
                BitSet ids = idsByValues.computeIfAbsent(values, _ -> new BitSet());
                if (ids.get(rows.getInt(2))) {
                    groups.add(new RowGroup(values.probe(), values.rowCount(), values.sum(), rows.getString(2)));
                }
                ids.set(rows.getInt(2));
            }
        } catch (SQLException e) {
            error = handleError(e);
        }
        idsByValues.forEach((values, ids) ->
                groups.add(new RowGroup(values.probe(), values.rowCount(), values.sum(), WriteIds.formatRanges(ids))));
        return new Event.Read(createCall(startMillis, error), probes, maxAttemptCount, isFinal, version, groups);
    }

    /** Gives the session's writes a producer and a number, until the connection is replaced. Returns false if it is lost. */
    boolean setProducer(String producerId, int sequence) {
        try {
            executeSql("SET producer_id = '%s'; SET producer_sequence = %d".formatted(producerId, sequence));
            return true;
        } catch (SQLException _) {
            close();
            return false;
        }
    }

    Outcome runWrite(WriteKind kind, int writeId, boolean isSync) {
        return runWrite(kind, writeId, isSync, 0);
    }

    /** @param commitTimeoutMillis if positive, the client closes its connection when the last statement has taken this long */
    Outcome runWrite(WriteKind kind, int writeId, boolean isSync, int commitTimeoutMillis) {
        List<String> statements = kind.createStatements(writeId);
        long startMillis = history.getElapsedMillis();
        Outcome outcome = Outcome.FAILED;
        String error = null;
        try {
            executeSql("SET sync_mode = " + (isSync ? "on" : "off"));
            executeSql("SET deletion_vectors = " + (writeId % 3 == 0 ? "never" : "always"));
            executeSql("SET load_label = '%s'".formatted(kind == WriteKind.LOAD ? "load-" + writeId : ""));
            for (String sql : statements.subList(0, statements.size() - 1)) {
                if (sql.equals(WriteKind.PAUSE)) {
                    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(writeId % (MAX_PAUSE_SECONDS + 1)));
                    startMillis = history.getElapsedMillis();
                    continue;
                }
                executeWriteStatement(sql, writeId);
                // Such a write has several commits, each with a deadline of its own.
                if (statements.contains(WriteKind.PAUSE)) {
                    history.appendEvent(
                            new Event.Write(createCall(startMillis, null), kind, writeId, isSync, Outcome.PREPARED));
                    startMillis = history.getElapsedMillis();
                }
            }
            outcome = Outcome.UNKNOWN;
            if (commitTimeoutMillis > 0) {
                Objects.requireNonNull(connection).setNetworkTimeout(Runnable::run, commitTimeoutMillis);
            }
            executeWriteStatement(statements.getLast(), writeId);
            outcome = Outcome.ACKNOWLEDGED;
            hasWriteAfterLastRead = true;
        } catch (SQLException e) {
            if (isStatementError(e) && !COMPLETION_UNKNOWN.equals(e.getSQLState())) {
                outcome = Outcome.FAILED;
            } else if (outcome == Outcome.UNKNOWN
                    && commitTimeoutMillis > 0
                    && e.getCause() instanceof SocketTimeoutException) {
                outcome = Outcome.ABANDONED;
            }
            error = handleError(e);
        }
        history.appendEvent(new Event.Write(createCall(startMillis, error), kind, writeId, isSync, outcome));
        if (commitTimeoutMillis > 0) {
            close();
        } else if (error != null && isConnected() && statements.size() > 1) {
            try {
                executeSql("ROLLBACK");
            } catch (SQLException _) {
                close();
            }
        }
        return outcome;
    }

    private void executeWriteStatement(String sql, int writeId) throws SQLException {
        if (!sql.startsWith("COPY")) {
            executeSql(sql);
            return;
        }
        byte[] input = WriteKind.createCopyInput(writeId).getBytes(StandardCharsets.UTF_8);
        CopyIn copy = Objects.requireNonNull(connection)
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn(sql);
        copy.writeToCopy(input, 0, input.length);
        copy.endCopy();
    }

    void executeSql(String sql) throws SQLException {
        try (Statement statement = Objects.requireNonNull(connection).createStatement()) {
            statement.execute(sql);
        }
    }

    @Override
    public void close() {
        Connection closing = connection;
        connection = null;
        if (closing != null) {
            try {
                closing.abort(Runnable::run);
            } catch (SQLException e) {
                throw new IllegalStateException("cannot close the connection to " + coordinator, e);
            }
        }
    }

    private Call createCall(long startMillis, @Nullable String error) {
        return new Call(session, coordinator, startMillis, history.getElapsedMillis(), error, connectedMillis);
    }

    private String handleError(SQLException error) {
        if (!isStatementError(error)) {
            close();
        }
        return error.getSQLState() + " " + error.getMessage();
    }

    /** Returns true if the server ended the statement with an error and kept the session. */
    private static boolean isStatementError(SQLException error) {
        ServerErrorMessage message = error instanceof PSQLException cause ? cause.getServerErrorMessage() : null;
        return message != null && "ERROR".equals(message.getSeverity());
    }
}
