package io.nyala.rpc.config;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;

/**
 * The PEM files of a node: its certificate chain, its PKCS #8 private key, and the authorities that it trusts. Netty
 * channels use BoringSSL, whose speed does not depend on the JIT compiler; see journal/transport.md.
 */
public record TlsConfig(Path certificateFile, Path privateKeyFile, Path authorityFile) {
    private static final Pattern PRIVATE_KEY_BLOCK = Pattern.compile("-----BEGIN PRIVATE KEY-----([^-]+)-----END");

    @FunctionalInterface
    private interface BuilderFactory {
        SslContextBuilder createBuilder() throws IOException, GeneralSecurityException;
    }

    /** Returns the context of a listening port. */
    public SslContext createServerContext() {
        return buildContext(this::startServerContext, SslProvider.OPENSSL);
    }

    /** Returns the context of a listening port that does not use Netty. */
    public SSLContext createJdkServerContext() {
        return ((JdkSslContext) buildContext(this::startServerContext, SslProvider.JDK)).context();
    }

    /** Returns a context that verifies the peer's certificate chain and host name. */
    public SslContext createClientContext() {
        return buildContext(this::startClientContext, SslProvider.OPENSSL);
    }

    /** Returns a client context for code that does not use Netty. */
    public SSLContext createJdkClientContext() {
        return ((JdkSslContext) buildContext(this::startClientContext, SslProvider.JDK)).context();
    }

    /** Netty's own reader of key files would initialize Bouncy Castle, which costs more than all else in this class. */
    private SslContextBuilder startServerContext() throws IOException, GeneralSecurityException {
        List<X509Certificate> chain;
        try (InputStream input = Files.newInputStream(certificateFile)) {
            chain = CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
        }
        Matcher keyBlock = PRIVATE_KEY_BLOCK.matcher(Files.readString(privateKeyFile, StandardCharsets.ISO_8859_1));
        if (chain.isEmpty()) {
            throw new IOException(certificateFile + " has no certificate");
        } else if (!keyBlock.find()) {
            throw new IOException(privateKeyFile
                    + " has no unencrypted PKCS #8 key; convert it with \"openssl pkcs8 -topk8 -nocrypt\"");
        }
        PrivateKey key = KeyFactory.getInstance(chain.getFirst().getPublicKey().getAlgorithm())
                .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(keyBlock.group(1))));
        return SslContextBuilder.forServer(key, chain);
    }

    private SslContextBuilder startClientContext() {
        return SslContextBuilder.forClient()
                .trustManager(authorityFile.toFile())
                .endpointIdentificationAlgorithm("HTTPS");
    }

    private static SslContext buildContext(BuilderFactory factory, SslProvider provider) {
        try {
            return factory.createBuilder()
                    .sslProvider(provider)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new NyalaException(SqlState.CONFIG_FILE_ERROR, "cannot load the TLS files: " + e, e);
        }
    }
}
