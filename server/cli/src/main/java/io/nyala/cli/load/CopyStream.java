package io.nyala.cli.load;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.OutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import org.postgresql.PGConnection;
import org.postgresql.copy.PGCopyOutputStream;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs COPY FROM STDIN. After any error the caller closes the connection, which discards the transaction. */
final class CopyStream {
    private static final int BUFFER_BYTES = 128 * 1024;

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
}
