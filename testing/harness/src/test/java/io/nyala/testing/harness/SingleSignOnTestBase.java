package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import io.nyala.cli.certificate.CertificateAuthority;
import io.nyala.rpc.config.TlsConfig;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A cluster with a directory server and a token issuer, which run in this process on loopback, with TLS. */
abstract class SingleSignOnTestBase {
    static final String BASE_DN = "dc=freight";
    static final String ANALYSTS_DN = "cn=analysts," + BASE_DN;

    /** The entries that one search may return, as in OpenLDAP. */
    static final int SIZE_LIMIT = 500;

    static InMemoryDirectoryServer directory;
    static TokenIssuer issuer;
    static Map<String, String> settings;
    static LocalCluster cluster;

    @BeforeAll
    static void startServers(@TempDir Path root) throws Exception {
        TlsConfig tls = new CertificateAuthority(Files.createDirectory(root.resolve("tls")))
                .issueCertificate("provider", List.of("127.0.0.1"), Duration.ofDays(1));
        InMemoryDirectoryServerConfig config = new InMemoryDirectoryServerConfig(BASE_DN);
        config.setSchema(null);
        config.setMaxSizeLimit(SIZE_LIMIT);
        config.addAdditionalBindCredentials("cn=search", "search-password");
        config.setListenerConfigs(InMemoryListenerConfig.createLDAPSConfig(
                "ldaps",
                InetAddress.getLoopbackAddress(),
                0,
                tls.createJdkServerContext().getServerSocketFactory(),
                null));
        directory = new InMemoryDirectoryServer(config);
        directory.add("dn: " + BASE_DN, "objectClass: domain");
        directory.add("dn: " + ANALYSTS_DN, "objectClass: groupOfNames");
        directory.startListening();
        issuer = new TokenIssuer(tls.createJdkServerContext());
        settings = Map.of(
                "ldap-urls",
                "ldaps://127.0.0.1:" + directory.getListenPort(),
                "ldap-base-dn",
                BASE_DN,
                "ldap-bind-dn",
                "cn=search",
                "ldap-bind-password-file",
                Files.writeString(root.resolve("password"), "search-password\n").toString(),
                "oidc-issuer",
                issuer.getUrl(),
                "oidc-audience",
                TokenIssuer.AUDIENCE,
                "identity-authority-file",
                tls.authorityFile().toString(),
                "external-session-grace",
                "0s",
                "audit-log-days",
                "1",
                "query-history-interval",
                "300ms");
        cluster = LocalCluster.start(root.resolve("cluster"), 2, 1, 512 << 20, settings)
                .awaitFeatureLevel();
        cluster.executeSql(0, """
                CREATE ROLE analysts; ALTER ROLE analysts SET external_groups = 'CN=Analysts, DC=freight; analysts';
                CREATE TABLE shipments AS SELECT 1 AS id; GRANT SELECT ON shipments TO analysts""");
    }

    @AfterAll
    static void stopServers() {
        cluster.close();
        directory.close();
        issuer.close();
    }

    static void waitForAuditDetail(String text) {
        Await.waitUntil(
                "the audit log has " + text,
                () -> !cluster.executeSql(0, "SELECT FROM system.audit_log WHERE strpos(detail, '" + text + "') > 0")
                        .isEmpty());
    }

    static void addUser(String userName) throws Exception {
        directory.add(
                "dn: uid=" + userName + "," + BASE_DN,
                "objectClass: person",
                "uid: " + userName,
                "userPassword: password-of-" + userName);
    }

    static void changeGroup(String operation, String userName) throws Exception {
        directory.modify(
                "dn: " + ANALYSTS_DN,
                "changetype: modify",
                operation + ": member",
                "member: uid=" + userName + "," + BASE_DN);
    }

    static Connection logIn(String userName, String credential) throws SQLException {
        return DriverManager.getConnection(cluster.getJdbcUrl(1), userName, credential);
    }

    static void assertRefused(String userName, String credential, String expectedSqlState) {
        assertThatThrownBy(() -> logIn(userName, credential).close())
                .as(userName)
                .hasFieldOrPropertyWithValue("SQLState", expectedSqlState);
    }
}
