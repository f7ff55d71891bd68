package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs COPY FROM STDIN. After any error the caller closes the connection, which discards the transaction. */
final class CopyStream {
    private static final int BUFFER_BYTES = 128 * 1024;

    private static final Pattern SERVER_LINE = Pattern.compile("COPY .*?, line (\\d+)");

    @FunctionalInterface
    interface Producer {
        /** Must not close output: that would end the COPY as complete. */
        void writeData(OutputStream output) throws IOException;
    }

    private CopyStream() {}

    /** Returns the server's message and hint, without the driver's prefixes. Throws error if it is the driver's own. */
    static NyalaException unwrapServerError(PSQLException error) throws PSQLException {
        ServerErrorMessage message = error.getServerErrorMessage();
        if (message == null) {
            throw error;
        }
        return new NyalaException(
                        SqlState.fromCode(String.valueOf(message.getSQLState())),
                        String.valueOf(message.getMessage()),
                        error)
                .withHint(message.getHint());
    }

    /** Returns the number of rows. */
    static long copyData(Connection connection, String sql, Producer producer) throws IOException, SQLException {
        PGCopyOutputStream output = new PGCopyOutputStream(connection.unwrap(PGConnection.class), sql, BUFFER_BYTES);
        producer.writeData(output);
        return output.endCopy();
    }

    /** Returns the position in the message, with the line number as group 1. It is the last match, since a quoted value may precede it. */
    static @Nullable MatchResult findLine(NyalaException error) {
        Matcher position = SERVER_LINE.matcher(error.getMessage());
        return position.find(Math.max(0, error.getMessage().lastIndexOf("(COPY "))) ? position : null;
    }
}
