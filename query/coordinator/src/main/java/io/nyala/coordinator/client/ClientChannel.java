package io.nyala.coordinator.client;

import io.nyala.coordinator.format.OutputBuffer;
import java.io.InputStream;

/** What a session needs from its connection. A lost connection is reported as a NyalaException. */
public interface ClientChannel {
    /** Returns the id that the client received in BackendKeyData. */
    int getProcessId();

    /** Returns the client's IP address, or an empty string for a session inside the worker. */
    default String getClientAddress() {
        return "";
    }

    /** Returns a System.nanoTime value at which the current request had been received completely. */
    long getRequestNanos();

    /**
     * Throws if the request may have been delayed, by a pause of this process or by the network, and the client has closed the
     * connection. It may have done so long ago, and have made other writes since. Blocks briefly after each such delay.
     */
    default void verifyAfterDelay() {}

    /** Throws unless the client's machine confirms that the connection is open. For any thread; it blocks until then. */
    default void verifyConnection() {}

    /** If a close may have arrived, throws unless the client still reads its results, as one may after its Terminate. */
    default void verifyPendingClose() {}

    /** Returns false if no close of the connection has arrived. Cheaper than verifyConnection. */
    default boolean mayHaveDisconnected() {
        return false;
    }

    /** Returns a System.nanoTime value at which the client had not closed the connection. */
    default long getConnectedNanos() {
        return System.nanoTime();
    }

    /** Returns for how long the session has been waiting for its client to send or to read, or 0. For any thread. */
    default long getIdleNanos() {
        return 0;
    }

    /** Ends the connection, and with it the session. For any thread; it does not block. */
    default void terminateConnection() {}

    void sendNotice(Notice notice);

    /**
     * Asks the client for COPY data. The stream ends at CopyDone, and may be read by another thread while the session's
     * thread waits. Closing it wakes that thread, and unread data is discarded.
     */
    InputStream beginCopyInput(boolean isBinary, int columnCount);

    void beginCopyOutput(boolean isBinary, int columnCount);

    /** Sends the content of row as one CopyData message. */
    void sendCopyRow(OutputBuffer row);

    void finishCopyOutput();
}
