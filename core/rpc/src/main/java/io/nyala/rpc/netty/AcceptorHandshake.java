package io.nyala.rpc.netty;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.nyala.rpc.Lane;
import io.nyala.rpc.Registration;
import io.nyala.rpc.proto.HandshakeMessage;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The accepting side of a Handshake. It starts on the control loop, and moves the channel to the loop of its lane. */
final class AcceptorHandshake extends Handshake {
    private static final Logger LOG = LoggerFactory.getLogger(AcceptorHandshake.class);

    private Registration deadline = () -> {};
    private boolean answered;

    AcceptorHandshake(NettyTransport transport) {
        super(transport);
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        Channel channel = context.channel();
        // The initiator's timeout expires first, so that its error names the cause.
        Duration silenceTimeout = transport.getSilenceTimeout();
        Duration timeout = HandshakeProbe.getHandshakeTimeout(silenceTimeout).plus(silenceTimeout);
        Registration timer = transport.getControlLoop().schedule(timeout, context::close);
        transport.unverifiedChannels.addChannel(channel);
        deadline = () -> {
            timer.close();
            transport.unverifiedChannels.removeChannel(channel);
        };
        sendMessage(channel, createMessage().build());
    }

    @Override
    void handleMessage(Channel channel, HandshakeMessage message) {
        if (answered) {
            channel.close();
            return;
        }
        answered = true;
        if (findProtocolVersion(message).isEmpty() || !verifyProof(INITIATOR_ROLE, message)) {
            transport.unverifiedChannels.logRefusal(channel);
            sendMessage(
                            channel,
                            createMessage()
                                    .setRefusal("the cluster secrets differ")
                                    .build())
                    .addListener(ChannelFutureListener.CLOSE);
            return;
        }
        deadline.close();
        deadline = () -> {};
        Lane lane = Lane.values()[message.getLane()];
        ConnectionLoop loop = transport.selectLoop(lane);
        if (loop.eventLoop == channel.eventLoop()) {
            completeHandshake(channel, loop, lane, message);
        } else {
            channel.deregister()
                    .addListener(_ -> loop.eventLoop
                            .register(channel)
                            .addListener(_ -> completeHandshake(channel, loop, lane, message)));
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        deadline.close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
        LOG.debug("The handshake with {} failed", context.channel().remoteAddress(), error);
        context.close();
    }

    private void completeHandshake(Channel channel, ConnectionLoop loop, Lane lane, HandshakeMessage message) {
        if (!channel.isActive()) {
            return;
        }
        InetSocketAddress peerAddress = (InetSocketAddress) channel.remoteAddress();
        NettyConnection connection = transport.createConnection(loop, peerAddress.getHostString());
        connection.attachChannel(channel);
        sendMessage(channel, createProof(ACCEPTOR_ROLE, transport.getLocalIdentity(), lane, message.getNonce()));
        if (channel.isActive()) {
            establishConnection(connection, message);
        } else {
            connection.close("closed during the handshake");
        }
    }
}
