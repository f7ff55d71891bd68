package io.nyala.rpc;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/** The PEM files of a node: its certificate chain, its PKCS #8 private key, and the authorities that it trusts. */
public record TlsConfig(Path certificateFile, Path privateKeyFile, Path authorityFile) {
    /** Returns the context of a listening port. */
    public SslContext createServerContext() {
        return buildContext(() -> SslContextBuilder.forServer(certificateFile.toFile(), privateKeyFile.toFile()));
    }

    /** Returns the context of a listening port that does not use Netty. */
    public SSLContext createJdkServerContext() {
        return ((JdkSslContext) createServerContext()).context();
    }

    /** Returns a context that verifies the peer's certificate chain and host name. */
    public SslContext createClientContext() {
        return buildContext(() -> SslContextBuilder.forClient().trustManager(authorityFile.toFile()));
    }

    /** Returns a client context for code that does not use Netty. */
    public SSLContext createJdkClientContext() {
        return ((JdkSslContext) createClientContext()).context();
    }

    private static SslContext buildContext(Supplier<SslContextBuilder> builder) {
        try {
            return builder.get()
                    .sslProvider(SslProvider.JDK)
                    .protocols("TLSv1.3", "TLSv1.2")
                    .build();
        } catch (IOException | IllegalArgumentException e) {
            throw new NyalaException(SqlState.CONFIG_FILE_ERROR, "cannot load the TLS files: " + e.getMessage(), e);
        }
    }
}
