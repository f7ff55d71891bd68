package io.nyala.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.proto.HandshakeMessage;
import io.nyala.rpc.protocol.ConnectionPool;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connecting side of a Handshake. */
final class InitiatorHandshake extends Handshake {
    private static final Logger LOG = LoggerFactory.getLogger(InitiatorHandshake.class);

    private final NodeIdentity identity;
    private final ConnectionPool.Target target;
    private final NettyConnection connection;
    private final ConnectionPool pool;
    private boolean challenged;

    InitiatorHandshake(
            NettyTransport transport, ConnectionPool.Target target, NettyConnection connection, ConnectionPool pool) {
        super(transport);
        this.identity = transport.getLocalIdentity();
        this.target = target;
        this.connection = connection;
        this.pool = pool;
    }

    /** Probing starts only once TCP has connected, so a network that drops new connections still causes a silence timeout. */
    @Override
    public void channelActive(ChannelHandlerContext context) {
        ConnectionPool.Target controlTarget =
                new ConnectionPool.Target(target.address(), target.incarnation(), Lane.CONTROL);
        connection.startProbing(new HandshakeProbe(
                () -> (NettyConnection) pool.findEstablishedConnection(controlTarget), transport.getSilenceTimeout()));
    }

    @Override
    void handleMessage(Channel channel, HandshakeMessage message) {
        if (findProtocolVersion(message).isEmpty()) {
            failHandshake("the peer speaks protocol %s, and this node speaks %s"
                    .formatted(readProtocolRange(message), transport.protocolRange));
        } else if (!challenged) {
            challenged = true;
            connection.recordChallenge();
            sendMessage(channel, createProof(INITIATOR_ROLE, identity, target.lane(), message.getNonce()));
        } else if (!message.getRefusal().isEmpty()) {
            failHandshake(message.getRefusal());
        } else if (!verifyProof(ACCEPTOR_ROLE, message)) {
            failHandshake("the peer did not prove the cluster secret");
        } else {
            completeHandshake(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        connection.close("closed during the handshake: the node is stopping, or only one side uses TLS");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        if (error instanceof IOException) {
            connection.close(String.valueOf(error.getMessage()));
        } else {
            failHandshake(findRootCause(error).getMessage()
                    + "; check the address, and that both nodes have the same TLS settings");
        }
    }

    private void completeHandshake(HandshakeMessage message) {
        ConnectionClosedException mismatch =
                target.checkPeer(new NodeIdentity(message.getName(), message.getIncarnation()));
        if (mismatch != null) {
            connection.close(mismatch);
        } else if (connection.isOpen()) {
            establishConnection(connection, message);
            pool.shareConnection(target, connection);
        }
    }

    /** BoringSSL reports every refused certificate with the same message, and the reason as its cause. */
    private static Throwable findRootCause(Throwable error) {
        Throwable cause = error.getCause();
        return cause == null ? error : findRootCause(cause);
    }

    private void failHandshake(String reason) {
        LOG.warn("The handshake with {} failed: {}", target.address(), reason);
        connection.close(reason);
    }
}
