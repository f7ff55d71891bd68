package io.nyala.daemon.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class HttpServerTest {
    private final NettyTransport transport = NettyTransport.start(TransportConfig.forLoopback("node"));
    private final HttpServer server = new HttpServer();
    private final List<Socket> sockets = new ArrayList<>();
    private final CompletableFuture<HttpResponse> blockedResponse = new CompletableFuture<>();
    private int port;

    @BeforeEach
    void startServer() {
        server.addRoute(
                "GET",
                "/echo",
                request -> HttpResponse.createText(200, request.parameters().toString()));
        // One event loop accepts the connections in their order.
        port = server.start(transport.getDataGroup().next(), "127.0.0.1", 0, null);
    }

    @AfterEach
    void stopServer() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        blockedResponse.complete(HttpResponse.createText(200, ""));
        server.close();
        transport.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GET /echo?a=b%20c HTTP/1.1 | {a=b c}
            POST /echo HTTP/1.1        | 404 Not Found
            GET /echo?a=%zz HTTP/1.1   | 400 Bad Request
            nonsense                   | 400 Bad Request
            """)
    void answersRequests(String requestLine, String expectedText) throws IOException {
        assertThat(sendRequest(openSocket(), requestLine)).contains(expectedText);
    }

    @Test
    void closesConnectionsBeyondTheLimitUntilOneEnds() throws IOException {
        for (int index = 0; index < HttpServer.MAX_CONNECTION_COUNT; index++) {
            if (index == HttpServer.MAX_HOST_CONNECTION_COUNT) {
                assertClosed(openSocket());
            }
            openSocket(index < HttpServer.MAX_HOST_CONNECTION_COUNT ? "127.0.0.1" : "127.0.0.2");
        }
        assertClosed(openSocket("127.0.0.3"));
        assertThat(sendRequest(sockets.getFirst(), "GET /echo HTTP/1.1")).contains("200 OK");
        assertThat(sendRequest(openSocket(), "GET /echo HTTP/1.1")).contains("200 OK");
    }

    @ParameterizedTest
    @ValueSource(strings = {"Expect: nothing", "Expect: 100-continue", "Expect: 100-continue\r\nContent-Length: 99999"})
    void closesAConnectionThatSendsRequestsAndReadsNoResponse(String headers) throws IOException {
        server.addRoute("GET", "/blocked", _ -> blockedResponse.join());
        byte[] requests = ("GET /blocked HTTP/1.1\r\n" + headers + "\r\n\r\n")
                .repeat(1000)
                .getBytes(UTF_8);
        Socket socket = openSocket();
        // The limit exceeds the kernel's socket buffers.
        assertThatThrownBy(() -> {
                    for (long byteCount = 0; byteCount < 32 << 20; byteCount += requests.length) {
                        socket.getOutputStream().write(requests);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    private Socket openSocket() throws IOException {
        return openSocket("127.0.0.1");
    }

    private Socket openSocket(String clientHost) throws IOException {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port, InetAddress.ofLiteral(clientHost), 0));
        return sockets.getLast();
    }

    private static void assertClosed(Socket socket) throws IOException {
        socket.setSoTimeout(20_000);
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    private static String sendRequest(Socket socket, String requestLine) throws IOException {
        socket.getOutputStream().write((requestLine + "\r\n\r\n").getBytes(UTF_8));
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
