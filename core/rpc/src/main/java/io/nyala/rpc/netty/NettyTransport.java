package io.nyala.rpc.netty;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.nyala.common.FatalErrors;
import io.nyala.rpc.ClusterIdentity;
import io.nyala.rpc.Connection;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.ConnectionClosedException.Reason;
import io.nyala.rpc.ControlLoop;
import io.nyala.rpc.Lane;
import io.nyala.rpc.MessageHandler;
import io.nyala.rpc.NodeAddress;
import io.nyala.rpc.NodeIdentity;
import io.nyala.rpc.RpcTransport;
import io.nyala.rpc.config.ClusterSecret;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.protocol.ConnectionPool;
import io.nyala.rpc.protocol.MessageRouter;
import io.nyala.rpc.protocol.PooledConnection;
import io.nyala.rpc.protocol.ProtocolRange;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An RpcTransport over TCP with one listening port, one control event loop, and a few event loops for data. */
public final class NettyTransport implements RpcTransport, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);

    final ProtocolRange protocolRange;
    final UnverifiedChannels unverifiedChannels;
    private final ClusterIdentity clusterIdentity = new ClusterIdentity();
    private final Set<String> loggedRefusals = ConcurrentHashMap.newKeySet();
    private final TransportConfig config;
    private final EventLoopGroup controlGroup;
    private final EventLoopGroup dataGroup;
    private final ConnectionLoop controlLoop;
    private final HandshakeLimiter bulkHandshakeLimiter;
    private final List<ConnectionLoop> dataLoops = new ArrayList<>();
    private final AtomicInteger dataConnectionCount = new AtomicInteger();
    private final MessageRouter router = new MessageRouter();
    private final ConnectionPool pool = new ConnectionPool(this::openConnection);
    private final @Nullable SslContext serverTls;
    private final @Nullable SslContext clientTls;
    /** Runs the public-key operations of TLS handshakes, 250 of which would hold the control loop for seconds. */
    private final ThreadPoolExecutor tlsExecutor = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(2 * UnverifiedChannels.BASE_CHANNEL_COUNT),
            Thread.ofPlatform().daemon().name("tls-handshake").factory());

    private volatile boolean isClosing;
    private volatile NodeIdentity identity;
    private volatile NodeAddress localAddress;
    private volatile @Nullable String disconnectReason;

    private NettyTransport(TransportConfig config, ProtocolRange protocolRange) {
        this.protocolRange = protocolRange;
        this.config = config;
        TlsConfig tls = config.tls();
        serverTls = tls == null ? null : tls.createServerContext();
        clientTls = tls == null ? null : tls.createClientContext();
        identity = new NodeIdentity(config.name(), System.currentTimeMillis());
        localAddress = new NodeAddress(config.advertisedHost(), config.port());
        controlGroup = EventLoops.createGroup("control-loop", 1);
        dataGroup = EventLoops.createGroup("data-loop", config.dataThreadCount());
        controlLoop = new ConnectionLoop(controlGroup.next(), config.silenceTimeout());
        bulkHandshakeLimiter = new HandshakeLimiter(controlLoop.executor);
        dataGroup.forEach(loop -> dataLoops.add(new ConnectionLoop((EventLoop) loop, config.silenceTimeout())));
        unverifiedChannels = new UnverifiedChannels(controlLoop::getConnectionCount);
        controlLoop.executor.scheduleRepeating(ConnectionPool.SWEEP_INTERVAL, pool::closeIdleConnections);
        controlGroup.forEach(this::exitOnTermination);
        dataGroup.forEach(this::exitOnTermination);
    }

    /** Starts to listen. The first incarnation is the wall-clock time in milliseconds. */
    public static NettyTransport start(TransportConfig config) {
        return start(config, ProtocolRange.SUPPORTED);
    }

    static NettyTransport start(TransportConfig config, ProtocolRange protocolRange) {
        NettyTransport transport = new NettyTransport(config, protocolRange);
        transport.clusterIdentity.addListener(() -> transport.forEachConnection(transport::checkCluster));
        try {
            transport.bindPort();
        } catch (RuntimeException e) {
            transport.close();
            throw e;
        }
        return transport;
    }

    @Override
    public NodeIdentity getLocalIdentity() {
        return identity;
    }

    @Override
    public NodeAddress getLocalAddress() {
        return localAddress;
    }

    @Override
    public ClusterIdentity getClusterIdentity() {
        return clusterIdentity;
    }

    @Override
    public void disconnect(String reason) {
        disconnectReason = reason;
        closeConnections(reason);
    }

    @Override
    public void setIncarnation(long incarnation) {
        identity = new NodeIdentity(config.name(), incarnation);
        closeConnections("node " + config.name() + " rejoined under a new incarnation");
    }

    @Override
    public void registerHandler(int messageType, MessageHandler handler) {
        router.registerHandler(messageType, handler);
    }

    @Override
    public Connection getConnection(NodeAddress address, long incarnation, Lane lane) {
        return pool.getConnection(new ConnectionPool.Target(address, incarnation, lane));
    }

    @Override
    public boolean hasConnection(NodeAddress address, long incarnation, Lane lane) {
        return pool.hasConnection(new ConnectionPool.Target(address, incarnation, lane));
    }

    @Override
    public ControlLoop getControlLoop() {
        return controlLoop.executor;
    }

    @Override
    public long getReceivedBytes(int messageType) {
        return router.getReceivedBytes(messageType);
    }

    /** Returns the event loops of the DATA and BULK lanes, which other servers of the process may share. */
    public EventLoopGroup getDataGroup() {
        return dataGroup;
    }

    /** Closes the port and all connections, and waits for the event loops to end. */
    @Override
    public void close() {
        isClosing = true;
        disconnect("node " + config.name() + " is stopping");
        var controlShutdown = controlGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS);
        dataGroup.shutdownGracefully(0, 2, TimeUnit.SECONDS).awaitUninterruptibly();
        controlShutdown.awaitUninterruptibly();
    }

    ClusterSecret getSecret() {
        return config.secret();
    }

    /** Closes connection if its peer is of another cluster. */
    void checkCluster(NettyConnection connection) {
        long peerClusterId = connection.getPeerClusterId();
        ConnectionClosedException mismatch = peerClusterId == ClusterIdentity.UNKNOWN
                ? null
                : clusterIdentity.checkPeer(connection.getPeer().name(), peerClusterId);
        if (mismatch != null) {
            connection.close(mismatch);
            if (loggedRefusals.add(connection.getPeer().toString())) {
                LOG.error("Refusing a node of another cluster: {}", mismatch.getMessage());
            }
        }
    }

    Duration getSilenceTimeout() {
        return config.silenceTimeout();
    }

    ConnectionLoop selectLoop(Lane lane) {
        return lane == Lane.CONTROL
                ? controlLoop
                : dataLoops.get(Math.floorMod(dataConnectionCount.getAndIncrement(), dataLoops.size()));
    }

    NettyConnection createConnection(ConnectionLoop loop, String peerAddress) {
        NettyConnection connection =
                new NettyConnection(loop, router, unverifiedChannels, peerAddress, config.silenceTimeout());
        connection.start();
        String reason = disconnectReason;
        if (reason != null) {
            connection.close(reason);
        }
        return connection;
    }

    private void bindPort() {
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(controlGroup)
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (serverTls != null) {
                            channel.pipeline()
                                    .addLast(configureTls(serverTls.newHandler(channel.alloc(), tlsExecutor)));
                        }
                        new AcceptorHandshake(NettyTransport.this).install(channel);
                    }
                });
        Channel serverChannel = EventLoops.bindServer(bootstrap, config.bindHost(), config.port());
        localAddress =
                new NodeAddress(config.advertisedHost(), ((InetSocketAddress) serverChannel.localAddress()).getPort());
    }

    /** The silence timeout and HandshakeProbe bound the whole handshake. */
    private static SslHandler configureTls(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }

    /** Netty ends a loop from which a Throwable escapes, and then drops its tasks and timers. */
    private void exitOnTermination(EventExecutor loop) {
        loop.terminationFuture().addListener(termination -> {
            if (!isClosing) {
                FatalErrors.exitProcess(
                        "an event loop", new IllegalStateException("the loop has terminated", termination.cause()));
            }
        });
    }

    private void closeConnections(String reason) {
        forEachConnection(connection -> connection.close(reason));
    }

    private void forEachConnection(Consumer<NettyConnection> action) {
        controlLoop.forEachConnection(action);
        dataLoops.forEach(loop -> loop.forEachConnection(action));
    }

    private PooledConnection openConnection(ConnectionPool.Target target) {
        ConnectionLoop loop = selectLoop(target.lane());
        NettyConnection connection = createConnection(loop, target.address().toString());
        // Workers open their other lanes at start, at a limited rate, and queries must not wait for a frozen peer.
        if (target.lane() == Lane.BULK) {
            connection.connectWhenAllowed(bulkHandshakeLimiter, () -> resolveAndConnect(loop, connection, target));
        } else {
            resolveAndConnect(loop, connection, target);
        }
        return connection;
    }

    private void resolveAndConnect(ConnectionLoop loop, NettyConnection connection, ConnectionPool.Target target) {
        String host = target.address().host();
        Runnable resolveAndConnect = () -> {
            InetSocketAddress address =
                    new InetSocketAddress(host, target.address().port());
            loop.executor.execute(() -> connectChannel(loop, connection, target, address));
        };
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            resolveAndConnect.run();
        } else {
            // A name lookup blocks in native code, which would hold an event loop or a virtual thread's carrier.
            Thread.ofPlatform().daemon().name("resolve-" + host).start(resolveAndConnect);
        }
    }

    private void connectChannel(
            ConnectionLoop loop, NettyConnection connection, ConnectionPool.Target target, InetSocketAddress address) {
        connection.addCloseListener(_ -> pool.removeConnection(target, connection));
        if (address.isUnresolved()) {
            connection.close("unknown host");
        }
        if (!connection.isOpen()) {
            return;
        }
        ChannelFuture connecting = new Bootstrap()
                .group(loop.eventLoop)
                .channel(EventLoops.getSocketChannelClass())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
                .option(ChannelOption.SO_KEEPALIVE, true)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (clientTls != null) {
                            channel.pipeline()
                                    .addLast(configureTls(clientTls.newHandler(
                                            channel.alloc(), target.address().host(), address.getPort(), tlsExecutor)));
                        }
                        new InitiatorHandshake(NettyTransport.this, target, connection, pool).install(channel);
                    }
                })
                .connect(address);
        connection.attachChannel(connecting.channel());
        connecting.addListener(result -> {
            if (!result.isSuccess()) {
                boolean refused = result.cause() instanceof ConnectException
                        && String.valueOf(result.cause().getMessage()).contains("refused");
                connection.close(
                        refused ? Reason.PEER_GONE : Reason.CLOSED,
                        refused ? "connection refused" : result.cause().toString());
            }
        });
    }
}
