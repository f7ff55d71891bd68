package io.nyala.daemon.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslContext;
import io.nyala.rpc.netty.EventLoops;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves one request per connection, on the node's existing event loops. Handlers run on virtual threads. */
public final class HttpServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HttpServer.class);
    private static final int MAX_BODY_BYTES = 16 << 10;
    /**
     * Covers one request and a TLS handshake. Netty answers some further requests itself, and would queue those responses
     * for a client that does not read them.
     */
    private static final int MAX_CONNECTION_BYTES = 64 << 10;
    /** The connections share file descriptors and event loops with the node's peers, and need no login. */
    static final int MAX_CONNECTION_COUNT = 256;

    static final int MAX_HOST_CONNECTION_COUNT = 192;
    /** From accept to close, however slowly the client sends. It exceeds the timeout of every handler. */
    private static final Duration CONNECTION_TIMEOUT = Duration.ofSeconds(40);

    private final Map<String, Function<HttpRequest, HttpResponse>> handlers = new ConcurrentHashMap<>();
    private final HostPermits connectionPermits = new HostPermits(MAX_CONNECTION_COUNT, MAX_HOST_CONNECTION_COUNT);
    private @Nullable Channel serverChannel;

    /** A GET route also answers HEAD. */
    public void addRoute(String method, String path, Function<HttpRequest, HttpResponse> handler) {
        handlers.put(method + " " + path, handler);
    }

    /** Returns the port, which the system chooses if port is 0. */
    public int start(EventLoopGroup group, String host, int port, @Nullable SslContext tls) {
        ServerBootstrap bootstrap = new ServerBootstrap().group(group).childHandler(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                String clientHost = ((InetSocketAddress) channel.remoteAddress())
                        .getAddress()
                        .getHostAddress();
                if (!connectionPermits.tryAcquire(clientHost)) {
                    channel.close();
                    return;
                }
                Future<?> timeout = channel.eventLoop()
                        .schedule(() -> channel.close(), CONNECTION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
                channel.closeFuture().addListener(_ -> {
                    timeout.cancel(false);
                    connectionPermits.release(clientHost);
                });
                channel.pipeline().addLast(new InputLimiter());
                if (tls != null) {
                    channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                }
                channel.pipeline()
                        .addLast(new HttpServerCodec(), new HttpObjectAggregator(MAX_BODY_BYTES), new RequestHandler());
            }
        });
        serverChannel = EventLoops.bindServer(bootstrap, host, port);
        return ((InetSocketAddress) serverChannel.localAddress()).getPort();
    }

    @Override
    public void close() {
        if (serverChannel != null) {
            serverChannel.close();
        }
    }

    private HttpResponse routeRequest(HttpRequest request) {
        String method = request.method().equals("HEAD") ? "GET" : request.method();
        Function<HttpRequest, HttpResponse> handler = handlers.get(method + " " + request.path());
        try {
            return handler == null ? HttpResponse.createText(404, "not found") : handler.apply(request);
        } catch (RuntimeException | OutOfMemoryError e) {
            LOG.error("{} {} failed", method, request.path(), e);
            return HttpResponse.createText(500, "internal error; see the node's log");
        }
    }

    private static final class InputLimiter extends ChannelInboundHandlerAdapter {
        private long byteCount;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            byteCount += bytes.readableBytes();
            if (byteCount > MAX_CONNECTION_BYTES) {
                bytes.release();
                context.close();
            } else {
                context.fireChannelRead(bytes);
            }
        }
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        private boolean answered;

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest message) {
            if (answered) {
                return;
            }
            answered = true;
            try {
                HttpRequest request = convertRequest(
                        message, (InetSocketAddress) context.channel().remoteAddress());
                Thread.startVirtualThread(() -> sendResponse(context, routeRequest(request)));
            } catch (IllegalArgumentException _) {
                sendResponse(context, HttpResponse.createText(400, "malformed request"));
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            LOG.debug("Closing the HTTP connection from {}", context.channel().remoteAddress(), error);
            context.close();
        }

        private static HttpRequest convertRequest(FullHttpRequest message, InetSocketAddress clientAddress) {
            if (message.decoderResult().isFailure()) {
                throw new IllegalArgumentException(message.decoderResult().cause());
            }
            Map<String, String> headers = new HashMap<>();
            message.headers()
                    .forEach(header -> headers.put(header.getKey().toLowerCase(Locale.ROOT), header.getValue()));
            QueryStringDecoder uri = new QueryStringDecoder(message.uri());
            QueryStringDecoder form = new QueryStringDecoder(message.content().toString(StandardCharsets.UTF_8), false);
            Map<String, String> parameters = new HashMap<>();
            for (QueryStringDecoder decoder : List.of(uri, form)) {
                decoder.parameters().forEach((name, values) -> parameters.put(name, values.getFirst()));
            }
            return new HttpRequest(
                    message.method().name(),
                    uri.path(),
                    clientAddress.getAddress().getHostAddress(),
                    headers,
                    parameters);
        }

        private static void sendResponse(ChannelHandlerContext context, HttpResponse response) {
            FullHttpResponse message = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.valueOf(response.status()),
                    Unpooled.wrappedBuffer(response.body()));
            message.headers()
                    .set("Cache-Control", "no-store")
                    .set("X-Content-Type-Options", "nosniff")
                    .set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'self'");
            response.headers().forEach(message.headers()::set);
            HttpUtil.setContentLength(message, response.body().length);
            HttpUtil.setKeepAlive(message, false);
            context.writeAndFlush(message).addListener(ChannelFutureListener.CLOSE);
        }
    }
}
