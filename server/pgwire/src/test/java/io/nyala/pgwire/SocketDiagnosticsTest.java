package io.nyala.pgwire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class SocketDiagnosticsTest {
    @ParameterizedTest
    @ValueSource(strings = {"127.0.0.1", "::1"})
    void lookupAgreesWithTheSocketTable(String host) throws IOException, InterruptedException {
        InetAddress address = InetAddress.getByName(host);
        assumeTrue(NetworkInterface.getByInetAddress(address) != null, "no interface has the address " + host);
        try (ServerSocket listener = new ServerSocket(0, 1, address)) {
            Socket client = new Socket();
            client.setReceiveBufferSize(4096);
            client.connect(new InetSocketAddress(address, listener.getLocalPort()));
            try (Socket server = listener.accept()) {
                assumeTrue(SocketDiagnostics.findSendQueue(server).isPresent(), "the kernel lacks sock_diag");
                assertThat(SocketDiagnostics.findSendQueue(server))
                        .contains(new TcpSendQueue(true, 0, -1, 0))
                        .contains(TcpSocketTable.SYSTEM.readSendQueue(server));

                server.setSendBufferSize(1 << 20);
                server.getOutputStream().write(new byte[100_000]);
                while (!hasEqualClosedWindow(server)) {
                    Thread.sleep(10);
                }
                assertThat(SocketDiagnostics.findSendQueue(server).orElseThrow().byteCount())
                        .isBetween(50_000L, 100_000L);

                client.setSoLinger(true, 0);
                client.close();
                assertThatThrownBy(() -> server.getInputStream().read()).isInstanceOf(SocketException.class);
                while (SocketDiagnostics.findSendQueue(server).orElseThrow().byteCount() > 0) {
                    Thread.sleep(10);
                }
                assertThat(TcpSocketTable.SYSTEM.readSendQueue(server)).isEqualTo(TcpSendQueue.EMPTY);
            }
        }
    }

    private static boolean hasEqualClosedWindow(Socket socket) {
        TcpSendQueue queue = SocketDiagnostics.findSendQueue(socket).orElseThrow();
        TcpSendQueue expectedQueue = TcpSocketTable.SYSTEM.readSendQueue(socket);
        return queue.windowProbeTicks() >= 0
                && expectedQueue.windowProbeTicks() >= 0
                && queue.byteCount() == expectedQueue.byteCount();
    }
}
