package io.nyala.daemon.config;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.nyala.common.NyalaException;
import io.nyala.rpc.config.TlsConfig;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * Verifies a node's TLS files as its peers will. Only the side that connects verifies a certificate, so a node with wrong
 * files could otherwise join the cluster, and then be unreachable.
 */
public final class CertificateCheck {
    private CertificateCheck() {}

    /** Runs a handshake with advertisedHost in memory, and returns the time at which the certificate expires. */
    public static Instant verifyCertificate(TlsConfig files, String advertisedHost) {
        SslHandler clientHandler = files.createClientContext().newHandler(ByteBufAllocator.DEFAULT, advertisedHost, 0);
        EmbeddedChannel client = new EmbeddedChannel(clientHandler);
        EmbeddedChannel server = new EmbeddedChannel(files.createServerContext().newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!client.outboundMessages().isEmpty()) {
                forwardMessages(client, server);
                forwardMessages(server, client);
            }
            X509Certificate certificate =
                    (X509Certificate) clientHandler.engine().getSession().getPeerCertificates()[0];
            return certificate.getNotAfter().toInstant();
        } catch (DecoderException | SSLException e) {
            throw createError(files, advertisedHost, e);
        } finally {
            // Closing releases the native memory of the engines.
            for (EmbeddedChannel channel : List.of(client, server)) {
                channel.close();
                channel.releaseOutbound();
            }
        }
    }

    private static void forwardMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
        while (!sender.outboundMessages().isEmpty()) {
            receiver.writeInbound(sender.<Object>readOutbound());
        }
    }

    private static NyalaException createError(TlsConfig files, String advertisedHost, Throwable error) {
        Throwable rootCause = error;
        while (rootCause.getCause() != null) {
            rootCause = rootCause.getCause();
        }
        return Settings.createError("other nodes would refuse tls-certificate-file %s: %s"
                        .formatted(files.certificateFile(), rootCause.getMessage()))
                .withHint(
                        "It must be unexpired, valid for advertised-host %s, signed by tls-authority-file %s, and match tls-key-file %s."
                                .formatted(advertisedHost, files.authorityFile(), files.privateKeyFile()));
    }
}
