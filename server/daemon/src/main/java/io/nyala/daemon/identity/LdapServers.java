package io.nyala.daemon.identity;

import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.LDAPConnectionOptions;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.NameResolver;
import com.unboundid.ldap.sdk.ResultCode;
import com.unboundid.util.ssl.HostNameSSLSocketVerifier;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.List;
import javax.net.SocketFactory;

/** Runs an operation on the first address of ldap-urls that completes it, on a connection of its own. Thread-safe. */
final class LdapServers {
    @FunctionalInterface
    interface Operation<T> {
        T run(LDAPConnection connection) throws LDAPException;
    }

    private final List<URI> urls;
    private final SocketFactory tlsSockets;
    private final NameResolver resolver;
    private final LDAPConnectionOptions options = new LDAPConnectionOptions();

    LdapServers(List<URI> urls, SocketFactory tlsSockets, NameResolver resolver) {
        urls.forEach(url -> IdentityProviders.requirePrivateUrl(url, "ldap", "an entry of ldap-urls"));
        this.urls = urls;
        this.tlsSockets = new TimeoutSocketFactory(tlsSockets);
        this.resolver = resolver;
        options.setResponseTimeoutMillis(IdentityProviders.TIMEOUT_MILLIS);
        options.setUseSynchronousMode(true);
        options.setSSLSocketVerifier(new HostNameSSLSocketVerifier(true));
    }

    /** Throws CANNOT_CONNECT_NOW if all fail. The library's server sets would not skip a server that accepts the connection and then fails a request. */
    <T> T runOperation(Operation<T> operation) {
        LDAPException failure = new LDAPException(ResultCode.CONNECT_ERROR);
        for (URI url : urls) {
            boolean usesTls = url.getScheme().equals("ldaps");
            int port = url.getPort() >= 0 ? url.getPort() : usesTls ? 636 : 389;
            try {
                for (InetAddress address : resolver.getAllByName(url.getHost())) {
                    try (LDAPConnection connection =
                            new LDAPConnection(usesTls ? tlsSockets : SocketFactory.getDefault(), options)) {
                        connection.connect(url.getHost(), address, port, IdentityProviders.TIMEOUT_MILLIS);
                        return operation.run(connection);
                    } catch (LDAPException e) {
                        failure = e;
                    }
                }
            } catch (UnknownHostException e) {
                failure = new LDAPException(ResultCode.CONNECT_ERROR, e);
            }
        }
        throw new NyalaException(
                SqlState.CANNOT_CONNECT_NOW,
                "the LDAP directory cannot verify logins: "
                        + failure.getResultCode().getName(),
                failure);
    }
}
