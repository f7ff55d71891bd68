package io.nyala.cli.certificate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.nyala.common.Futures;
import io.nyala.daemon.config.CertificateCheck;
import io.nyala.rpc.ConnectionClosedException;
import io.nyala.rpc.Lane;
import io.nyala.rpc.config.TlsConfig;
import io.nyala.rpc.config.TransportConfig;
import io.nyala.rpc.netty.NettyTransport;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class CertificateAuthorityTest {
    private static final int ECHO_TYPE = 140;
    private static final Duration VALIDITY = Duration.ofDays(1);

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource(Lane.class)
    void nodesOfOneAuthorityExchangeMessages(Lane lane) throws IOException {
        assertThat(requestEcho(
                        issueCertificate("tls", "first", "127.0.0.1"),
                        issueCertificate("tls", "second", "127.0.0.1"),
                        lane))
                .isEqualTo(1 << 20);
    }

    @Test
    void refusesAnotherAuthorityAnotherHostAndPlainText() throws IOException {
        TlsConfig own = issueCertificate("tls", "own", "127.0.0.1");
        TlsConfig otherAuthority = issueCertificate("other", "own", "127.0.0.1");
        TlsConfig otherHost = issueCertificate("tls", "remote", "remote.invalid");
        assertThatThrownBy(() -> requestEcho(own, otherAuthority, Lane.CONTROL)).hasMessageContaining("trust anchors");
        assertThatThrownBy(() -> requestEcho(own, otherHost, Lane.CONTROL))
                .hasMessageContaining("No subject alternative names matching");
        assertThatThrownBy(() -> requestEcho(own, null, Lane.CONTROL)).isInstanceOf(ConnectionClosedException.class);
        assertThatThrownBy(() -> requestEcho(null, own, Lane.CONTROL)).hasMessageContaining("TLS");
    }

    /** The metric reports the expiry of the node's certificate, and OpenSSL also checks that of the authority. */
    @Test
    void aCertificateExpiresNoLaterThanItsAuthority() throws Exception {
        TlsConfig files = new CertificateAuthority(directory)
                .issueCertificate("node", List.of("node.invalid"), Duration.ofDays(4000));
        X509Certificate authority = (X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(Files.readAllBytes(files.authorityFile())));

        assertThat(CertificateCheck.verifyCertificate(files, "node.invalid"))
                .isEqualTo(authority.getNotAfter().toInstant());
    }

    @Test
    void keepsKeysPrivateAndNeverOverwritesThem() throws IOException {
        TlsConfig files = issueCertificate("tls", "node", "node.invalid");
        assertThat(Files.getPosixFilePermissions(files.privateKeyFile()))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        assertThatThrownBy(() -> issueCertificate("tls", "node", "node.invalid"))
                .hasMessageContaining("already exists");
        assertThatThrownBy(() -> issueCertificate("tls", "../node", "node.invalid"))
                .hasMessageContaining("cannot be the name");
        assertThatThrownBy(() -> issueCertificate("tls", "next", "two words"))
                .hasMessageContaining("neither a host name");
    }

    @Test
    void syncsEveryFileAndTheDirectoriesThatNameIt() throws IOException {
        Path recordingFile = directory.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            issueCertificate("tls", "node", "node.invalid");
            recording.stop();
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile).stream()
                        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
                        .map(event -> directory
                                .relativize(Path.of(event.getString("path")).normalize())
                                .toString()))
                .containsSubsequence(
                        "", "tls/authority.key", "tls/authority.pem.tmp", "tls/node.key", "tls/node.pem.tmp", "tls");
    }

    @Test
    void startCheckReturnsTheExpiryOfCorrectFiles() throws IOException {
        Instant earliestExpiry = Instant.now().plus(VALIDITY).minusSeconds(1);
        assertThat(CertificateCheck.verifyCertificate(issueCertificate("tls", "own", "own.invalid"), "own.invalid"))
                .isBetween(earliestExpiry, Instant.now().plus(VALIDITY));
    }

    @Test
    void startCheckRefusesWhatPeersWouldRefuse() throws IOException {
        TlsConfig own = issueCertificate("tls", "own", "own.invalid");
        TlsConfig foreign = issueCertificate("other", "own", "own.invalid");
        TlsConfig expired = new CertificateAuthority(directory.resolve("tls"))
                .issueCertificate("expired", List.of("own.invalid"), Duration.ofHours(-1));
        TlsConfig otherKey = new TlsConfig(own.certificateFile(), foreign.privateKeyFile(), own.authorityFile());
        TlsConfig otherAuthority = new TlsConfig(own.certificateFile(), own.privateKeyFile(), foreign.authorityFile());
        assertThatThrownBy(() -> CertificateCheck.verifyCertificate(own, "remote.invalid"))
                .hasMessageContainingAll("own.pem", "matching remote.invalid");
        assertThatThrownBy(() -> CertificateCheck.verifyCertificate(expired, "own.invalid"))
                .hasMessageContaining("NotAfter");
        assertThatThrownBy(() -> CertificateCheck.verifyCertificate(otherKey, "own.invalid"))
                .hasMessageContaining("KEY_VALUES_MISMATCH");
        assertThatThrownBy(() -> CertificateCheck.verifyCertificate(otherAuthority, "own.invalid"))
                .hasMessageContaining("other nodes would refuse");
    }

    private TlsConfig issueCertificate(String authorityName, String name, String host) throws IOException {
        return new CertificateAuthority(directory.resolve(authorityName))
                .issueCertificate(name, List.of(host), VALIDITY);
    }

    private static int requestEcho(TlsConfig clientTls, TlsConfig serverTls, Lane lane) {
        try (NettyTransport client = startTransport(clientTls);
                NettyTransport server = startTransport(serverTls)) {
            server.registerHandler(
                    ECHO_TYPE, message -> message.respond(message.getPayload().retain()));
            return Futures.awaitResult(client.getConnection(server.getLocalAddress(), lane)
                    .request(
                            ECHO_TYPE,
                            Unpooled.wrappedBuffer(new byte[1 << 20]),
                            ByteBuf::readableBytes,
                            Duration.ofSeconds(30)));
        }
    }

    private static NettyTransport startTransport(TlsConfig tls) {
        TransportConfig config = TransportConfig.forLoopback("node");
        return NettyTransport.start(config.withSecurity(config.secret(), tls));
    }
}
