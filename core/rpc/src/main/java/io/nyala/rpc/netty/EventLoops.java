package io.nyala.rpc.netty;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.rpc.NodeAddress;

/** Creates event loops and channels on epoll where it is available, and on NIO elsewhere. */
public final class EventLoops {
    private static final boolean EPOLL = Epoll.isAvailable();

    private EventLoops() {}

    /** Returns a group of daemon threads, each of which starts on first use. */
    public static EventLoopGroup createGroup(String threadName, int threadCount) {
        return new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(threadName, true),
                EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Binds bootstrap to host and port, and names both in the error if that fails. */
    public static Channel bindServer(ServerBootstrap bootstrap, String host, int port) {
        ServerChannel channel = EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        ChannelFactory<ServerChannel> factory = () -> channel;
        ChannelFuture binding = bootstrap
                .channelFactory(factory)
                .option(ChannelOption.SO_REUSEADDR, true)
                .bind(host, port)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new NyalaException(
                    SqlState.SYSTEM_ERROR,
                    "cannot listen on " + new NodeAddress(host, port) + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return channel;
    }

    static Class<? extends Channel> getSocketChannelClass() {
        return EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
    }
}
