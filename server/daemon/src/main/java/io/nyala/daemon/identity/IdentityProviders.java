package io.nyala.daemon.identity;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.security.IdentityProvider;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLSocketFactory;

/** Creates the identity providers that a worker's settings name. It contacts none, so an outage does not delay a start. */
public final class IdentityProviders {
    /** For each connection attempt, and each response. */
    static final int TIMEOUT_MILLIS = 5000;

    private IdentityProviders() {}

    public static List<IdentityProvider> createProviders(Settings settings) {
        List<IdentityProvider> providers = new ArrayList<>();
        // The issuer is first, so that no token is sent to the directory.
        settings.findValue(DaemonSetting.OIDC_ISSUER).ifPresent(_ -> providers.add(new OidcIssuer(settings)));
        settings.findValue(DaemonSetting.LDAP_URLS).ifPresent(_ -> providers.add(new LdapDirectory(settings)));
        return providers;
    }

    /** Resolves no name. */
    public static boolean isLoopback(String host) {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(host);
        return host.equals("localhost") || (address != null && address.isLoopbackAddress());
    }

    /** Returns url if its scheme is plainScheme followed by "s", or on loopback plainScheme itself. */
    static URI requirePrivateUrl(URI url, String plainScheme, String description) {
        if (url.getHost() == null
                || !((plainScheme + "s").equals(url.getScheme())
                        || (plainScheme.equals(url.getScheme()) && isLoopback(url.getHost())))) {
            throw new NyalaException(
                    SqlState.CONFIG_FILE_ERROR,
                    "%s is %s, but must begin with %ss://HOST unless the host is on loopback"
                            .formatted(description, url, plainScheme));
        }
        return url;
    }

    static SSLSocketFactory createTlsSocketFactory(Settings settings) {
        SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
        try {
            settings.findValue(DaemonSetting.IDENTITY_AUTHORITY_FILE)
                    .ifPresent(file -> builder.trustManager(file.toFile()));
            return ((JdkSslContext) builder.build()).context().getSocketFactory();
        } catch (IOException | IllegalArgumentException e) {
            throw new NyalaException(SqlState.CONFIG_FILE_ERROR, "cannot load identity-authority-file: " + e, e);
        }
    }
}
