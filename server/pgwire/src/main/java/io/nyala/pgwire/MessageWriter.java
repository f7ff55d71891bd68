package io.nyala.pgwire;

import io.nyala.common.HeapBudget;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.client.ClientSession;
import io.nyala.coordinator.client.Notice;
import io.nyala.coordinator.client.ResultColumn;
import io.nyala.coordinator.client.StaleStatementException;
import io.nyala.coordinator.format.OutputBuffer;
import io.nyala.coordinator.format.PgTypes;
import io.nyala.coordinator.format.ResultFormats;
import io.nyala.coordinator.format.RowEncoder;
import io.nyala.vector.type.DataType;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;

/** Encodes backend messages into a buffer, which is sent by flush or when result rows fill it. */
final class MessageWriter {
    private static final int FLUSH_THRESHOLD_BYTES =
            Math.clamp(HeapBudget.RESULT_SLICE.getLimitBytes() / 2, 0, 128 << 10);

    private final OutputStream socketOutput;
    private final ReentrantLock socketLock = new ReentrantLock();
    private final OutputBuffer buffer = new OutputBuffer();
    private final WaitTimer waitTimer = new WaitTimer();
    private final WaitTimer probeTimer = new WaitTimer();
    private int lengthOffset;
    /** The end of the last complete message. What follows it is left over from an encoding error. */
    private int completeLength;

    MessageWriter(OutputStream socketOutput) {
        this.socketOutput = socketOutput;
    }

    void writeEmptyMessage(char type) {
        beginMessage(type);
        finishMessage();
    }

    void writeAuthentication(int code, String data) {
        beginMessage('R');
        buffer.writeInt(code);
        buffer.writeText(data);
        finishMessage();
    }

    void writeNegotiateProtocolVersion(List<String> unknownOptions) {
        beginMessage('v');
        buffer.writeInt(StartupHandler.PROTOCOL_VERSION);
        buffer.writeInt(unknownOptions.size());
        unknownOptions.forEach(this::writeString);
        finishMessage();
    }

    void writeBackendKey(ConnectionRegistry.BackendKey key) {
        beginMessage('K');
        buffer.writeInt(key.processId());
        buffer.writeInt(key.secret());
        finishMessage();
    }

    void writeParameterStatus(String name, String value) {
        beginMessage('S');
        writeString(name);
        writeString(value);
        finishMessage();
    }

    void writeReadyForQuery(ClientSession.TransactionStatus status) {
        beginMessage('Z');
        buffer.writeByte(
                switch (status) {
                    case IDLE -> 'I';
                    case IN_TRANSACTION -> 'T';
                    case FAILED -> 'E';
                });
        finishMessage();
    }

    void writeCommandComplete(String commandTag) {
        beginMessage('C');
        writeString(commandTag);
        finishMessage();
    }

    void writeParameterDescription(List<DataType> types) {
        beginMessage('t');
        buffer.writeShort(types.size());
        types.forEach(type -> buffer.writeInt(type.getOid()));
        finishMessage();
    }

    void writeRowDescription(List<ResultColumn> columns, ResultFormats formats) {
        beginMessage('T');
        buffer.writeShort(columns.size());
        for (int index = 0; index < columns.size(); index++) {
            ResultColumn column = columns.get(index);
            writeString(column.name());
            buffer.writeInt((int) column.tableOid());
            buffer.writeShort(column.columnNumber());
            buffer.writeInt(column.type().getOid());
            buffer.writeShort(PgTypes.getLength(column.type().kind()));
            buffer.writeInt(column.reportsModifier() ? PgTypes.getModifier(column.type()) : -1);
            buffer.writeShort(formats.isBinary(index) ? 1 : 0);
        }
        finishMessage();
    }

    void writeDataRows(RowEncoder encoder, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            writeDataRow(encoder, row);
            flushIfFull();
        }
    }

    /** Returns the messages that writeDataRows would write. Any thread may call it. */
    static OutputBuffer encodeDataRows(RowEncoder encoder, int rowCount, int expectedByteCount) {
        MessageWriter writer = new MessageWriter(OutputStream.nullOutputStream());
        writer.buffer.reserveBytes(expectedByteCount);
        for (int row = 0; row < rowCount; row++) {
            writer.writeDataRow(encoder, row);
        }
        return writer.buffer;
    }

    /** Sends the buffered messages, and then messages. */
    void sendMessages(OutputBuffer messages) {
        sendBuffer();
        sendBytes(messages.getArray(), messages.getLength());
    }

    /** @param type G for CopyInResponse, H for CopyOutResponse */
    void writeCopyResponse(char type, boolean isBinary, int columnCount) {
        beginMessage(type);
        buffer.writeByte(isBinary ? 1 : 0);
        buffer.writeShort(columnCount);
        for (int index = 0; index < columnCount; index++) {
            buffer.writeShort(isBinary ? 1 : 0);
        }
        finishMessage();
    }

    void writeCopyData(OutputBuffer data) {
        beginMessage('d');
        buffer.writeBytes(data.getArray(), 0, data.getLength());
        finishMessage();
        flushIfFull();
    }

    void writeNotice(Notice notice) {
        beginReport('N', notice.severity().name(), notice.sqlStateCode(), notice.message());
        finishReport();
    }

    /** @param severity ERROR, or FATAL if the connection ends */
    void writeError(String severity, NyalaException error) {
        beginReport('E', severity, error.getSqlState().getCode(), error.getMessage());
        String hint = error.getHint();
        if (hint != null) {
            writeField('H', hint);
        }
        if (error.getPosition() > 0) {
            writeField('P', Integer.toString(error.getPosition()));
        }
        if (error instanceof StaleStatementException) {
            // pgjdbc prepares the statement again only if the error names this routine.
            writeField('R', "RevalidateCachedQuery");
        }
        finishReport();
    }

    void flushIfFull() {
        if (completeLength >= FLUSH_THRESHOLD_BYTES) {
            sendBuffer();
        }
    }

    void flush() {
        sendBuffer();
        buffer.releaseMemory();
    }

    /** Returns for how long a write has been waiting for the client to read, or 0. For any thread. */
    long getWaitNanos() {
        return Math.max(waitTimer.getElapsedNanos(), probeTimer.getElapsedNanos());
    }

    private void writeDataRow(RowEncoder encoder, int row) {
        beginMessage('D');
        encoder.writeRow(row, buffer);
        finishMessage();
    }

    private void sendBuffer() {
        sendBytes(buffer.getArray(), completeLength);
        completeLength = 0;
    }

    private void sendBytes(byte[] bytes, int byteCount) {
        waitTimer.beginWait();
        socketLock.lock();
        try {
            socketOutput.write(bytes, 0, byteCount);
        } catch (IOException e) {
            throw ConnectionException.ofLostConnection();
        } finally {
            socketLock.unlock();
            waitTimer.finishWait();
        }
    }

    /**
     * Sends a message without effect, so that a later call throws if the client has closed its socket. Unlike the other
     * methods, any thread may call it. It does nothing during another write, which would fail itself.
     */
    void sendProbe() {
        sendProbe(probe -> probe.writeParameterStatus("server_encoding", "UTF8"));
    }

    /** Like sendProbe, for a client that sends COPY data. Go's lib/pq closes its connection at a ParameterStatus then. */
    void sendCopyProbe() {
        sendProbe(probe -> probe.writeNotice(Notice.ofInformation("COPY is waiting, and will read more input later")));
    }

    private void sendProbe(Consumer<MessageWriter> encoder) {
        if (socketLock.tryLock()) {
            try {
                MessageWriter probe = new MessageWriter(socketOutput);
                encoder.accept(probe);
                probe.flush();
            } finally {
                socketLock.unlock();
            }
        }
    }

    /** Like sendProbe, but waits for another write to end. */
    void sendProbeBlocking() {
        probeTimer.beginWait();
        socketLock.lock();
        try {
            sendProbe();
        } finally {
            probeTimer.finishWait();
            socketLock.unlock();
        }
    }

    private void beginReport(char type, String severity, String sqlStateCode, String message) {
        beginMessage(type);
        writeField('S', severity);
        writeField('V', severity);
        writeField('C', sqlStateCode);
        writeField('M', message);
    }

    private void finishReport() {
        buffer.writeByte(0);
        finishMessage();
    }

    private void writeField(char fieldType, String value) {
        buffer.writeByte(fieldType);
        writeString(value);
    }

    private void writeString(String value) {
        buffer.writeText(value.replace('\0', ' '));
        buffer.writeByte(0);
    }

    private void beginMessage(char type) {
        buffer.setLength(completeLength);
        buffer.writeByte(type);
        lengthOffset = buffer.reserveInt();
    }

    private void finishMessage() {
        completeLength = buffer.getLength();
        buffer.setInt(lengthOffset, completeLength - lengthOffset);
    }
}
