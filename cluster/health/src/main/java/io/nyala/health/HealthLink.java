package io.nyala.health;

import com.google.protobuf.MessageLite;
import io.netty.buffer.Unpooled;
import io.nyala.rpc.Connection;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.RpcTransport;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A node's connection to the health service. Only checkConnection is confined to the control loop. */
final class HealthLink {
    private static final Duration PING_TIMEOUT = Duration.ofMinutes(1);

    /** Is called on the control loop. */
    interface Listener {
        /** The service has answered on a new connection. */
        void handleConnect();

        /** A connection has closed, or could not be opened. */
        void handleDisconnect(boolean wasConnected);
    }

    private final RpcTransport transport;
    private final NodeAddress serviceAddress;
    private final Listener listener;
    private @Nullable Connection currentConnection;
    private volatile boolean connected;

    HealthLink(RpcTransport transport, NodeAddress serviceAddress, Listener listener) {
        this.transport = transport;
        this.serviceAddress = serviceAddress;
        this.listener = listener;
    }

    boolean isConnected() {
        return connected;
    }

    Connection getConnection() {
        return transport.getConnection(serviceAddress, Lane.CONTROL);
    }

    void sendIfConnected(int messageType, MessageLite message) {
        if (connected) {
            getConnection().send(messageType, message);
        }
    }

    /** Returns the connection, and pings the service if it is a new one. Call periodically. */
    Connection checkConnection() {
        transport.getControlLoop().checkInLoop();
        Connection connection = getConnection();
        if (connection != currentConnection) {
            if (connected) {
                handleClose(currentConnection);
            }
            currentConnection = connection;
            connection.addCloseListener(_ -> handleClose(connection));
            connection
                    .request(HealthMessageTypes.PING, Unpooled.EMPTY_BUFFER, _ -> true, PING_TIMEOUT)
                    .thenRunAsync(() -> handleAnswer(connection), transport.getControlLoop());
        }
        return connection;
    }

    private void handleAnswer(Connection connection) {
        if (connection.isOpen()) {
            connected = true;
            listener.handleConnect();
        }
    }

    private void handleClose(@Nullable Connection connection) {
        if (connection == currentConnection) {
            boolean wasConnected = connected;
            connected = false;
            listener.handleDisconnect(wasConnected);
        }
    }
}
