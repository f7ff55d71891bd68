package io.nyala.rpc.netty;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.nyala.rpc.Lane;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.Payloads;
import io.nyala.rpc.proto.HandshakeMessage;
import io.nyala.rpc.protocol.ProtocolRange;
import io.nyala.rpc.protocol.WireFrame;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.OptionalInt;

/**
 * Mutual proof of the cluster secret. The acceptor sends a nonce; the initiator answers with its identity, its own nonce
 * and a proof; only then does the acceptor reveal its identity and its proof. No frame is decoded before that.
 * Both sides use the highest protocol version that they share, and refuse a peer of another cluster.
 */
abstract class Handshake extends SimpleChannelInboundHandler<ByteBuf> {
    static final String DECODER_NAME = "handshake-frames";
    static final String HANDLER_NAME = "handshake";
    static final String INITIATOR_ROLE = "handshake initiator";
    static final String ACCEPTOR_ROLE = "handshake acceptor";
    private static final int MAX_MESSAGE_BYTES = 1024;
    private static final int NONCE_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    final NettyTransport transport;
    private final ByteString nonce;

    Handshake(NettyTransport transport) {
        this.transport = transport;
        byte[] nonceBytes = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonceBytes);
        this.nonce = ByteString.copyFrom(nonceBytes);
    }

    abstract void handleMessage(Channel channel, HandshakeMessage message);

    final void install(Channel channel) {
        channel.pipeline()
                .addLast(DECODER_NAME, WireFrame.createDecoder(MAX_MESSAGE_BYTES))
                .addLast(HANDLER_NAME, this);
    }

    @Override
    protected final void channelRead0(ChannelHandlerContext context, ByteBuf content) {
        handleMessage(context.channel(), Payloads.parse(HandshakeMessage.parser(), content));
    }

    final HandshakeMessage.Builder createMessage() {
        return HandshakeMessage.newBuilder()
                .setMinProtocolVersion(transport.protocolRange.minVersion())
                .setMaxProtocolVersion(transport.protocolRange.maxVersion())
                .setNonce(nonce);
    }

    final HandshakeMessage createProof(String role, NodeIdentity identity, Lane lane, ByteString peerNonce) {
        HandshakeMessage.Builder message = createMessage()
                .setName(identity.name())
                .setIncarnation(identity.incarnation())
                .setClusterId(transport.getClusterIdentity().getId())
                .setLane(lane.ordinal());
        return message.setProof(ByteString.copyFrom(computeProof(role, peerNonce, message.build())))
                .build();
    }

    final boolean verifyProof(String role, HandshakeMessage message) {
        byte[] expectedProof =
                computeProof(role, nonce, message.toBuilder().clearProof().build());
        return MessageDigest.isEqual(expectedProof, message.getProof().toByteArray());
    }

    static ProtocolRange readProtocolRange(HandshakeMessage message) {
        int maxVersion = message.getMaxProtocolVersion();
        return new ProtocolRange(
                message.getMinProtocolVersion() == 0 ? maxVersion : message.getMinProtocolVersion(), maxVersion);
    }

    final OptionalInt findProtocolVersion(HandshakeMessage message) {
        return transport.protocolRange.findCommonVersion(readProtocolRange(message));
    }

    /** Opens connection to the sender of message, whose proof is verified, unless it is of another cluster. */
    final void establishConnection(NettyConnection connection, HandshakeMessage message) {
        connection.setPeer(
                new NodeIdentity(message.getName(), message.getIncarnation()),
                message.getClusterId(),
                findProtocolVersion(message).orElseThrow());
        transport.checkCluster(connection);
        if (connection.isOpen()) {
            connection.establish();
        }
    }

    static ChannelFuture sendMessage(Channel channel, HandshakeMessage message) {
        byte[] bytes = message.toByteArray();
        ByteBuf buffer = channel.alloc().buffer(WireFrame.LENGTH_BYTES + bytes.length);
        return channel.writeAndFlush(buffer.writeInt(bytes.length).writeBytes(bytes));
    }

    private byte[] computeProof(String role, ByteString receiverNonce, HandshakeMessage message) {
        String purpose = role + " " + HexFormat.of().formatHex(receiverNonce.toByteArray());
        return transport.getSecret().computeCode(purpose, message.toByteArray());
    }
}
