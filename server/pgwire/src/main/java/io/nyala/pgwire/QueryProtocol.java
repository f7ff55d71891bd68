package io.nyala.pgwire;

import io.nyala.common.ErrorKind;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.Portal;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.client.StatementDescription;
import io.nyala.coordinator.format.PgTypes;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.format.ValueFormat;
import io.nyala.vector.type.DataType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Handles the messages of the simple and the extended query protocol for one session. */
final class QueryProtocol {
    private static final Logger LOG = LoggerFactory.getLogger(QueryProtocol.class);
    private static final String MESSAGE_TYPES = "QPBDECHSFdcf";

    private final ClientSession session;
    private final MessageWriter writer;
    private final MessageMemory messageMemory;
    private boolean isSkippingUntilSync;
    private boolean isReadyForQuery;

    /** Whether the unnamed statement has been parsed, but neither analyzed nor acknowledged. */
    private boolean isParsePending;

    /**
     * The tag of the last Execute, which is written at the next message. If that is Flush or Sync, an error of the key check or the
     * commit replaces it, since some drivers expect none after their last result.
     */
    private @Nullable String pendingTag;

    QueryProtocol(ClientSession session, MessageWriter writer, MessageMemory messageMemory) {
        this.messageMemory = messageMemory;
        this.session = session;
        this.writer = writer;
    }

    /** Converts error for the client, and logs it if it indicates a defect. */
    static NyalaException toClientError(Throwable error) {
        NyalaException exception = NyalaException.from(error);
        if (exception.hasKind(ErrorKind.BUG)) {
            LOG.error("A statement failed with an internal error", error);
        }
        return exception;
    }

    /** Whether the connection could end now without interrupting a pipeline or a transaction. */
    boolean isIdle() {
        return isReadyForQuery && session.getTransactionStatus() == ClientSession.TransactionStatus.IDLE;
    }

    void sendChangedSettings() {
        session.drainChangedSettings().forEach(writer::writeParameterStatus);
    }

    void sendReadyForQuery() {
        sendChangedSettings();
        writer.writeReadyForQuery(session.getTransactionStatus());
        writer.flush();
        isReadyForQuery = true;
    }

    /** Reports a statement's error to the client. Throws only if the connection must end. */
    void handleMessage(FrontendMessage message) {
        char type = message.getType();
        if (MESSAGE_TYPES.indexOf(type) < 0) {
            throw new ConnectionException(SqlState.PROTOCOL_VIOLATION, "invalid frontend message type " + (int) type);
        }
        if (isParsePending) {
            runStep(() -> finishParse(type), false);
        }
        if (type != 'H' && type != 'S') {
            writePendingTag();
        }
        boolean isCopyRemainder = type == 'd' || type == 'c' || type == 'f';
        if (isCopyRemainder || (isSkippingUntilSync && type != 'S')) {
            return;
        }
        boolean isEndOfRequest = type == 'Q' || type == 'S' || type == 'F';
        isReadyForQuery = false;
        isSkippingUntilSync = false;
        runStep(() -> dispatchMessage(message), isEndOfRequest);
        if (isEndOfRequest) {
            sendReadyForQuery();
        }
    }

    private void runStep(Runnable step, boolean isEndOfRequest) {
        try {
            step.run();
            writer.flushIfFull();
        } catch (ConnectionException e) {
            throw e;
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            pendingTag = null;
            session.failTransaction();
            writer.writeError("ERROR", session.qualifyError(toClientError(e)));
            if (!isEndOfRequest) {
                isSkippingUntilSync = true;
                writer.flush();
            }
        }
    }

    private void dispatchMessage(FrontendMessage message) {
        switch (message.getType()) {
            case 'Q' -> handleQuery(message);
            case 'P' -> handleParse(message);
            case 'B' -> handleBind(message);
            case 'D' -> handleDescribe(message);
            case 'E' -> handleExecute(message);
            case 'C' -> handleClose(message);
            case 'H' -> {
                session.recordFlush();
                writePendingTag();
                writer.flush();
            }
            case 'S' -> {
                message.checkEnd();
                session.commitImplicitTransaction();
                writePendingTag();
            }
            default ->
                throw new NyalaException(SqlState.FEATURE_NOT_SUPPORTED, "function call messages are not supported");
        }
    }

    private void handleQuery(FrontendMessage message) {
        String sql = message.readString();
        message.checkEnd();
        List<Portal> portals = session.openScript(sql);
        // The session has charged the text. A statement that waits for a lock must not delay the messages of its
        // holder.
        messageMemory.releaseMessage();
        if (portals.isEmpty()) {
            session.commitImplicitTransaction();
            writer.writeEmptyMessage('I');
        }
        for (Portal portal : portals) {
            portal.describeColumns().ifPresent(columns -> writer.writeRowDescription(columns, portal.getFormats()));
            String commandTag = executePortal(portal, Long.MAX_VALUE).orElseThrow();
            if (portal == portals.getLast()) {
                session.commitImplicitTransaction();
            }
            writer.writeCommandComplete(commandTag);
        }
    }

    private void handleParse(FrontendMessage message) {
        String statementName = message.readString();
        String sql = message.readString();
        List<DataType> declaredTypes = new ArrayList<>();
        for (int remainingCount = message.readUnsignedShort(); remainingCount > 0; remainingCount--) {
            long oid = Integer.toUnsignedLong(message.readInt());
            declaredTypes.add(
                    oid == 0
                            ? DataType.UNKNOWN
                            : PgTypes.findType(oid)
                                    .orElseThrow(() -> new NyalaException(
                                            SqlState.FEATURE_NOT_SUPPORTED,
                                            "parameter type with OID " + oid + " is not supported")));
        }
        message.checkEnd();
        session.prepareStatement(statementName, sql, declaredTypes);
        isParsePending = statementName.isEmpty();
        if (!isParsePending) {
            writer.writeEmptyMessage('1');
        }
    }

    /** The execution after a Bind finds the errors of the unnamed statement, which saves one analysis. */
    private void finishParse(char nextMessageType) {
        isParsePending = false;
        if (nextMessageType != 'B') {
            session.describeStatement("");
        }
        writer.writeEmptyMessage('1');
    }

    private void handleBind(FrontendMessage message) {
        String portalName = message.readString();
        String statementName = message.readString();
        ResultFormats parameterFormats = readFormats(message);
        int valueCount = message.readUnsignedShort();
        parameterFormats.checkCount(valueCount, "parameters");
        List<DataType> types = session.getParameterTypes(statementName);
        if (types.size() != valueCount) {
            throw new NyalaException(
                    SqlState.PROTOCOL_VIOLATION,
                    "bind message supplies %d parameters, but prepared statement \"%s\" requires %d"
                            .formatted(valueCount, statementName, types.size()));
        }
        ValueFormat valueFormat = session.getValueFormat();
        Object[] values = new Object[valueCount];
        for (int index = 0; index < valueCount; index++) {
            int length = message.readInt();
            if (length != -1) {
                values[index] = valueFormat.readValue(
                        types.get(index), parameterFormats.isBinary(index), message.readBytes(length));
            }
        }
        ResultFormats resultFormats = readFormats(message);
        message.checkEnd();
        session.bindPortal(portalName, statementName, Arrays.asList(values), resultFormats);
        writer.writeEmptyMessage('2');
    }

    private void handleDescribe(FrontendMessage message) {
        boolean isStatement = readTargetKind(message);
        String name = message.readString();
        message.checkEnd();
        if (isStatement) {
            StatementDescription description = session.describeStatement(name);
            writer.writeParameterDescription(description.parameterTypes());
            writeColumns(description.columns(), ResultFormats.TEXT);
        } else {
            Portal portal = session.getPortal(name);
            writeColumns(portal.describeColumns().orElse(null), portal.getFormats());
        }
    }

    private void handleExecute(FrontendMessage message) {
        String portalName = message.readString();
        int maxRowCount = message.readInt();
        message.checkEnd();
        Portal portal = session.getPortal(portalName);
        if (portal.isEmptyStatement()) {
            writer.writeEmptyMessage('I');
            return;
        }
        executePortal(portal, maxRowCount > 0 ? maxRowCount : Long.MAX_VALUE)
                .ifPresentOrElse(tag -> pendingTag = tag, () -> writer.writeEmptyMessage('s'));
    }

    private void writePendingTag() {
        if (pendingTag != null) {
            writer.writeCommandComplete(pendingTag);
            pendingTag = null;
        }
    }

    private void handleClose(FrontendMessage message) {
        boolean isStatement = readTargetKind(message);
        String name = message.readString();
        message.checkEnd();
        if (isStatement) {
            session.closeStatement(name);
        } else {
            session.closePortal(name);
        }
        writer.writeEmptyMessage('3');
    }

    private Optional<String> executePortal(Portal portal, long maxRowCount) {
        List<DataType> types = ResultColumn.getTypes(portal.describeColumns().orElse(List.of()));
        try (DataRowSender sender = new DataRowSender(writer, types, portal.getFormats(), session::getValueFormat)) {
            return portal.execute(maxRowCount, sender);
        }
    }

    private void writeColumns(@Nullable List<ResultColumn> columns, ResultFormats formats) {
        if (columns == null) {
            writer.writeEmptyMessage('n');
        } else {
            writer.writeRowDescription(columns, formats);
        }
    }

    /** Returns true for a prepared statement and false for a portal. */
    private static boolean readTargetKind(FrontendMessage message) {
        int kind = message.readByte();
        if (kind != 'S' && kind != 'P') {
            throw new NyalaException(SqlState.PROTOCOL_VIOLATION, "invalid message subtype " + kind);
        }
        return kind == 'S';
    }

    private static ResultFormats readFormats(FrontendMessage message) {
        List<Boolean> binaryFlags = new ArrayList<>();
        for (int remainingCount = message.readUnsignedShort(); remainingCount > 0; remainingCount--) {
            int formatCode = message.readUnsignedShort();
            if (formatCode > 1) {
                throw new NyalaException(SqlState.INVALID_PARAMETER_VALUE, "unsupported format code: " + formatCode);
            }
            binaryFlags.add(formatCode == 1);
        }
        return new ResultFormats(binaryFlags);
    }
}
