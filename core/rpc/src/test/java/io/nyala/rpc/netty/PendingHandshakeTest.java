package io.nyala.rpc.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.nyala.common.Futures;
import io.nyala.rpc.Lane;
import io.nyala.rpc.config.TransportConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PendingHandshakeTest {
    private static final int MESSAGE_TYPE = 140;
    private static final int SOCKET_COUNT = 1100;

    @Test
    void closesTheOldestSilentConnectionAndStillAcceptsPeers() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        try (NettyTransport server = NettyTransport.start(
                        TransportConfig.forLoopback("server").withSilenceTimeout(Duration.ofMinutes(5)));
                NettyTransport client = NettyTransport.start(TransportConfig.forLoopback("client"))) {
            server.registerHandler(MESSAGE_TYPE, message -> message.respond(Unpooled.copyInt(7)));
            while (sockets.size() < SOCKET_COUNT) {
                sockets.add(new Socket(
                        InetAddress.getLoopbackAddress(),
                        server.getLocalAddress().port()));
                assertThat(sockets.getLast().getInputStream().read()).isNotNegative();
            }
            sockets.getFirst().setSoTimeout(20_000);
            assertThat(sockets.getFirst().getInputStream().readAllBytes())
                    .as("the nonce, and then the end")
                    .isNotEmpty();
            int response = Futures.awaitResult(client.getConnection(server.getLocalAddress(), Lane.CONTROL)
                    .request(
                            MESSAGE_TYPE, Unpooled.EMPTY_BUFFER, payload -> payload.readInt(), Duration.ofSeconds(20)));
            assertThat(response).isEqualTo(7);
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }
}
