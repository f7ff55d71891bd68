package io.nyala.testing.lake;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.nyala.cli.certificate.CertificateAuthority;
import io.nyala.rpc.config.TlsConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;

/** An HTTPS server on loopback, whose certificate is from a private authority. */
final class MockServer implements AutoCloseable {
    @FunctionalInterface
    interface Handler {
        void handleRequest(HttpExchange exchange) throws Exception;
    }

    final Path authorityFile;
    private final HttpServer server;

    MockServer(Path tlsDirectory, Handler handler) throws Exception {
        TlsConfig tls = new CertificateAuthority(Files.createDirectories(tlsDirectory))
                .issueCertificate("mock", List.of("127.0.0.1"), Duration.ofDays(1));
        authorityFile = tls.authorityFile();
        HttpsServer tlsServer = HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
        tlsServer.setHttpsConfigurator(new HttpsConfigurator(tls.createJdkServerContext()));
        server = tlsServer;
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", exchange -> {
            try (exchange) {
                handler.handleRequest(exchange);
            } catch (Exception e) {
                throw new IOException(e);
            }
        });
        server.start();
    }

    static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        sendBytes(exchange, status, text.getBytes(StandardCharsets.UTF_8));
    }

    static void sendBytes(HttpExchange exchange, int status, byte[] body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }

    String getUrl() {
        return "https://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
