package io.nyala.daemon.identity;

import static org.assertj.core.api.Assertions.assertThat;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.NameResolver;
import com.unboundid.ldap.sdk.ResultCode;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;

class LdapServersTest {
    @Test
    void triesEachAddressOfAName() throws Exception {
        InetAddress[] addresses = {InetAddress.ofLiteral("127.0.0.2"), InetAddress.ofLiteral("127.0.0.1")};
        InMemoryDirectoryServerConfig config = new InMemoryDirectoryServerConfig("dc=freight");
        config.setListenerConfigs(InMemoryListenerConfig.createLDAPConfig("ldap", addresses[1], 0, null));
        try (InMemoryDirectoryServer directory = new InMemoryDirectoryServer(config);
                Socket refusingSocket = new Socket()) {
            directory.startListening();
            refusingSocket.bind(new InetSocketAddress(addresses[0], directory.getListenPort()));
            LdapServers servers = new LdapServers(
                    List.of(URI.create("ldap://localhost:" + directory.getListenPort())),
                    SocketFactory.getDefault(),
                    new NameResolver() {
                        @Override
                        public InetAddress[] getAllByName(String host) {
                            return addresses;
                        }

                        @Override
                        public void toString(StringBuilder buffer) {
                            buffer.append("fixed addresses");
                        }
                    });

            ResultCode result =
                    servers.runOperation(connection -> connection.bind("", "").getResultCode());

            assertThat(result).isEqualTo(ResultCode.SUCCESS);
        }
    }
}
