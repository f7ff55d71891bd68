package io.nyala.daemon;

import io.nyala.runtime.proto.QueryInfo;
import java.time.Duration;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Logs one line for each statement that was slow or that the system failed, and for every statement at level debug. */
final class StatementLog {
    private static final Logger LOG = LoggerFactory.getLogger(StatementLog.class);
    /** Connection, system and internal errors. Class 53 is absent because overload would flood the log. */
    private static final Set<String> SYSTEM_ERROR_CLASSES = Set.of("08", "58", "XX");

    private final long slowStatementNanos;

    StatementLog(Duration slowStatementThreshold) {
        slowStatementNanos = slowStatementThreshold.toNanos();
    }

    void logStatement(QueryInfo query) {
        Level level = SYSTEM_ERROR_CLASSES.stream().anyMatch(query.getSqlState()::startsWith)
                ? Level.WARN
                : query.getElapsedNanos() >= slowStatementNanos ? Level.INFO : Level.DEBUG;
        if (LOG.isEnabledForLevel(level)) {
            String error = query.getSqlState().isEmpty()
                    ? ""
                    : " with %s (%s)".formatted(query.getSqlState(), query.getErrorMessage());
            String line = "Query %s of %s %s after %d ms%s: %s"
                    .formatted(
                            query.getQueryId(),
                            query.getUserName(),
                            query.getState(),
                            query.getElapsedNanos() / 1_000_000,
                            error,
                            query.getText());
            LOG.atLevel(level).log(line.replaceAll("[\\p{Cntrl}\\s]+", " "));
        }
    }
}
