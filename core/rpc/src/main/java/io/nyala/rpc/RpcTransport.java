package io.nyala.rpc;

/**
 * Messaging between the processes of a cluster. NettyTransport implements it over TCP, and the simulation in memory. All
 * methods are thread-safe and none blocks.
 *
 * <p>Message types: health 1-19, topic 20-29, metadata and catalog 30-69, storage 70-99, coordinator 100-139, daemon
 * 140-159.
 */
public interface RpcTransport {
    long ANY_INCARNATION = 0;
    int MESSAGE_TYPE_COUNT = 256;
    int FRAME_HEADER_BYTES = 10;

    /** Returns this process's name and current incarnation. */
    NodeIdentity getLocalIdentity();

    /** Returns the address at which peers reach this process. */
    NodeAddress getLocalAddress();

    ClusterIdentity getClusterIdentity();

    /** Closes every connection, and every later one too. */
    void disconnect(String reason);

    /** Continues under a higher incarnation, and closes every connection of the former one. */
    void setIncarnation(long incarnation);

    /** Sets the only handler of messageType. A message without a handler fails with SQLSTATE 57P03. */
    void registerHandler(int messageType, MessageHandler handler);

    /**
     * Returns the shared connection to that incarnation, and starts to open one if none is open. If another incarnation
     * answers, the connection closes and none of its messages is delivered. Connecting is bounded like a watch.
     * A DATA or BULK connection may be closed after two minutes in which it is neither returned here, nor watched, nor sent on.
     */
    Connection getConnection(NodeAddress address, long incarnation, Lane lane);

    default Connection getConnection(NodeAddress address, Lane lane) {
        return getConnection(address, ANY_INCARNATION, lane);
    }

    /** Whether getConnection would return an existing connection. */
    boolean hasConnection(NodeAddress address, long incarnation, Lane lane);

    ControlLoop getControlLoop();

    /** Returns the bytes received in messages, requests and responses of messageType, with their frame headers. */
    long getReceivedBytes(int messageType);
}
