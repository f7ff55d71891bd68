package io.nyala.cli.sql;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.regex.Pattern;
import org.postgresql.copy.CopyOut;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.TransactionState;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs statements on one connection, and prints their rows, notices and errors. */
final class StatementRunner {
    private static final int FETCH_ROW_COUNT = 10_000;
    private static final int TEXT_FORMAT = 0;
    private static final Pattern QUERY_START = Pattern.compile("(?i)\\(|(select|with|values|table)\\b");
    private static final Pattern COMMIT_START = Pattern.compile("(?i)(commit|end)\\b");
    private static final Pattern COPY_OUTPUT = Pattern.compile("(?is)copy\\b.*\\bto\\s+stdout\\b");

    private final BaseConnection connection;
    private final PrintWriter output;
    private final OutputStream binaryOutput;
    private final PrintWriter errorOutput;
    private OutputFormat format;
    private Runnable completionListener = () -> {};

    /** @param binaryOutput the stream under output, for COPY in a binary format */
    StatementRunner(
            Connection connection,
            PrintWriter output,
            OutputStream binaryOutput,
            PrintWriter errorOutput,
            OutputFormat format)
            throws SQLException {
        this.connection = connection.unwrap(BaseConnection.class);
        this.output = output;
        this.binaryOutput = binaryOutput;
        this.errorOutput = errorOutput;
        this.format = format;
    }

    void setFormat(OutputFormat newFormat) {
        format = newFormat;
    }

    /** listener is called when the server has answered a statement, before anything is printed. */
    void setCompletionListener(Runnable listener) {
        completionListener = listener;
    }

    TransactionState getTransactionState() {
        return connection.getTransactionState();
    }

    /** Runs the statements of text until one fails, and returns whether all succeeded. */
    boolean runScript(String text) {
        SqlScript script = SqlScript.splitText(text);
        return script.statements().stream().allMatch(this::runStatement)
                && (script.remainder().isEmpty() || runStatement(script.remainder()));
    }

    /** Returns whether sql succeeded. */
    boolean runStatement(String sql) {
        try {
            if (COPY_OUTPUT.matcher(sql).lookingAt()) {
                completionListener.run();
                copyOutput(sql);
            } else if (getTransactionState() == TransactionState.IDLE
                    && QUERY_START.matcher(sql).lookingAt()) {
                streamQuery(sql);
            } else {
                executeStatement(sql);
            }
            if (output.checkError()) {
                throw new IOException(
                        "the output is incomplete: it cannot be written, or the locale's encoding lacks one of its characters");
            }
            return true;
        } catch (SQLException | IOException e) {
            printError(sql, e);
            return false;
        } finally {
            output.flush();
            errorOutput.flush();
        }
    }

    /** May be called from any thread. */
    void cancelStatement() {
        try {
            connection.cancelQuery();
        } catch (SQLException e) {
            errorOutput.println("error: cannot cancel the statement: " + e.getMessage());
        }
    }

    private void copyOutput(String sql) throws SQLException, IOException {
        CopyOut copy = connection.getCopyAPI().copyOut(sql);
        for (byte[] data = copy.readFromCopy(); data != null; data = copy.readFromCopy()) {
            if (copy.getFormat() == TEXT_FORMAT) {
                output.write(new String(data, StandardCharsets.UTF_8));
            } else {
                binaryOutput.write(data);
            }
        }
        binaryOutput.flush();
    }

    /** The driver fetches rows in parts only inside a transaction. */
    private void streamQuery(String sql) throws SQLException {
        connection.setAutoCommit(false);
        try {
            executeStatement(sql);
            // If setAutoCommit had to commit and failed, autocommit would stay off.
            connection.commit();
        } finally {
            if (!connection.isClosed()) {
                if (getTransactionState() != TransactionState.IDLE) {
                    connection.rollback();
                }
                connection.setAutoCommit(true);
            }
        }
    }

    private void executeStatement(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.setFetchSize(FETCH_ROW_COUNT);
            boolean hadFailed = getTransactionState() == TransactionState.FAILED;
            boolean hasRows;
            try {
                hasRows = statement.execute(sql);
                // OK must not precede the commit of a statement that streamQuery runs.
                if (!hasRows && !connection.getAutoCommit()) {
                    connection.commit();
                }
            } finally {
                completionListener.run();
            }
            for (SQLWarning notice = statement.getWarnings(); notice != null; notice = notice.getNextWarning()) {
                errorOutput.println("notice: " + notice.getMessage());
            }
            errorOutput.flush();
            if (hadFailed && COMMIT_START.matcher(sql).lookingAt()) {
                throw new SQLException("the transaction was rolled back, because one of its statements had failed");
            } else if (hasRows) {
                format.printRows(statement.getResultSet(), output);
            } else if (format == OutputFormat.ALIGNED) {
                long rowCount = statement.getLargeUpdateCount();
                output.println(rowCount <= 0 ? "OK" : "OK, " + rowCount + (rowCount == 1 ? " row" : " rows"));
            }
        }
    }

    private void printError(String sql, Exception error) {
        ServerErrorMessage report = error instanceof PSQLException exception ? exception.getServerErrorMessage() : null;
        if (report == null) {
            errorOutput.println("error: " + error.getMessage());
            return;
        }
        errorOutput.println("error " + report.getSQLState() + ": " + report.getMessage());
        if (report.getPosition() > 0) {
            int offset =
                    sql.offsetByCodePoints(0, Math.min(report.getPosition() - 1, sql.codePointCount(0, sql.length())));
            int lineStart = sql.lastIndexOf('\n', offset - 1) + 1;
            errorOutput.println("  "
                    + sql.substring(lineStart).lines().findFirst().orElse("").replace('\t', ' '));
            errorOutput.println("  " + " ".repeat(sql.codePointCount(lineStart, offset)) + "^");
        }
        if (report.getHint() != null) {
            errorOutput.println("hint: " + report.getHint());
        }
    }
}
