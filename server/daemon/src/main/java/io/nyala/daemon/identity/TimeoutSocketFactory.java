package io.nyala.daemon.identity;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.SocketFactory;

/** Sets a read timeout on the sockets of delegate. The LDAP library's own timeouts do not cover the TLS handshake. */
final class TimeoutSocketFactory extends SocketFactory {
    private final SocketFactory delegate;

    TimeoutSocketFactory(SocketFactory delegate) {
        this.delegate = delegate;
    }

    @Override
    public Socket createSocket() throws IOException {
        return setTimeout(delegate.createSocket());
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return setTimeout(delegate.createSocket(host, port));
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return setTimeout(delegate.createSocket(host, port));
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress localHost, int localPort) throws IOException {
        return setTimeout(delegate.createSocket(host, port, localHost, localPort));
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) throws IOException {
        return setTimeout(delegate.createSocket(host, port, localHost, localPort));
    }

    private static Socket setTimeout(Socket socket) throws IOException {
        socket.setSoTimeout(IdentityProviders.TIMEOUT_MILLIS);
        return socket;
    }
}
