package io.nyala.testing.harness;

import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.PlainJWT;
import io.nyala.coordinator.security.IdentityProvider;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.identity.IdentityProviders;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/** Logins through a directory server and a token issuer. */
@Timeout(240)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SingleSignOnTest extends SingleSignOnTestBase {
    @Test
    void directoryGroupsDecideTheMappedMemberships() throws Exception {
        addUser("kim");
        assertRefused("kim", "password-of-kim", "28P01");
        waitForAuditDetail("\"kim\" is in no group");
        changeGroup("add", "kim");
        try (Connection kim = logIn("kim", "password-of-kim")) {
            assertThat(executeSql(kim, "SELECT current_user FROM shipments")).containsExactly(List.of("kim"));
            assertThatThrownBy(() -> executeSql(kim, "ALTER ROLE kim PASSWORD 'local'"))
                    .hasMessageContaining("cannot have a password");
            assertThatThrownBy(() -> executeSql(kim, "ALTER ROLE kim RESET authentication"))
                    .hasMessageContaining("must be superuser");
            executeSql(kim, "ALTER ROLE kim RESET ALL");
        }

        cluster.executeSql(0, "CREATE ROLE unmapped; GRANT unmapped TO kim; GRANT analysts TO kim WITH ADMIN OPTION");
        changeGroup("delete", "kim");
        try (Connection kim = logIn("kim", "password-of-kim")) {
            assertThat(executeSql(kim, "SELECT pg_has_role('analysts', 'member'), pg_has_role('unmapped', 'member')"))
                    .containsExactly(List.of("f", "t"));
            assertThatThrownBy(() -> executeSql(kim, "GRANT analysts TO kim")).hasMessageContaining("ADMIN option");
        }
        assertThat(
                        cluster.executeSql(
                                0,
                                "SELECT text, object_names FROM system.audit_log WHERE user_name = 'kim' AND detail ~ 'at login'"))
                .containsExactlyInAnyOrder(
                        List.of("CREATE USER kim", "{kim}"),
                        List.of("GRANT analysts TO kim", "{kim,analysts}"),
                        List.of("REVOKE analysts FROM kim", "{kim,analysts}"),
                        List.of("REVOKE ADMIN OPTION FOR analysts FROM kim", "{kim,analysts}"));
    }

    @Test
    void wrongPasswordsAndOtherSpellingsAreRefused() throws Exception {
        addUser("lee");
        changeGroup("add", "lee");
        assertRefused("lee", "wrong", "28P01");
        for (String userName : List.of("LEE", "lee ", "le*", "absent")) {
            assertRefused(userName, "password-of-lee", "28P01");
        }
        assertThat(new WebClient(cluster)
                        .post("login", "user=lee&password=", "other=1")
                        .statusCode())
                .isEqualTo(401);
        Await.waitUntil(
                "the audit log has the cause",
                () -> !cluster.executeSql(
                                0,
                                "SELECT 1 FROM system.audit_log WHERE detail ~ '^ldap: invalid credentials for uid=lee'")
                        .isEmpty());
    }

    @Test
    void localRoleNeedsItsPasswordUntilItBecomesExternal() throws Exception {
        addUser("admin");
        addUser("ann");
        cluster.executeSql(0, "CREATE USER ann PASSWORD 'local'");
        assertRefused("admin", "password-of-admin", "28P01");
        assertRefused("ann", issuer.signToken(issuer.createClaims("ann", "analysts")), "28P01");
        logIn("ann", "local").close();

        cluster.executeSql(0, "ALTER ROLE ann SET authentication = external");
        assertRefused("ann", "local", "28P01");
        logIn("ann", "password-of-ann").close();
        assertThatThrownBy(() -> cluster.executeSql(0, "ALTER ROLE admin SET authentication = external"))
                .hasMessageContaining("must keep a password");
    }

    @Test
    void onlyAValidTokenOfTheUserLogsIn() throws Exception {
        assertRefused(
                "t1", issuer.signToken(issuer.createClaims("t1", "analysts").claim("exp", 1000)), "28P01");
        assertRefused(
                "t2", issuer.signToken(issuer.createClaims("t2", "analysts").claim("exp", null)), "28P01");
        assertRefused(
                "t3", issuer.signToken(issuer.createClaims("t3", "analysts").audience("other")), "28P01");
        assertRefused(
                "t4", issuer.signToken(issuer.createClaims("t4", "analysts").issuer("other")), "28P01");
        assertRefused(
                "t5", TokenIssuer.signToken(issuer.createClaims("t5", "analysts"), TokenIssuer.generateKey()), "28P01");
        assertRefused(
                "null_expiry",
                issuer.signToken(issuer.createClaims("null_expiry", "analysts")
                        .claim("exp", null)
                        .serializeNullClaims(true)),
                "28P01");
        assertRefused("t6", new PlainJWT(issuer.createClaims("t6", "analysts").build()).serialize(), "28P01");
        String token = issuer.signToken(issuer.createClaims("t7@freight", "long".repeat(5000), "analysts"));
        assertRefused("t8", token, "28P01");
        try (Connection connection = logIn("t7@freight", token)) {
            assertThat(executeSql(connection, "SELECT current_user FROM shipments"))
                    .containsExactly(List.of("t7@freight"));
        }
    }

    @Test
    void mappedRoleReachesNoMemberOfAnExternalUser() throws Exception {
        cluster.executeSql(0, "CREATE USER desk CREATEROLE PASSWORD 'local'");
        try (Connection desk = logIn("desk", "local");
                Connection administrator = cluster.openConnection(0)) {
            executeSql(desk, "CREATE USER bob");
            executeSql(administrator, "BEGIN; ALTER ROLE bob SET authentication = external");
            executeSql(desk, "GRANT bob TO desk");
            executeSql(administrator, "COMMIT");
            String token = issuer.signToken(issuer.createClaims("bob", "analysts"));
            assertRefused("bob", token, "28P01");
            waitForAuditDetail("member \"desk\"");

            executeSql(administrator, "REVOKE bob FROM desk");
            logIn("bob", token).close();
            assertThatThrownBy(() -> executeSql(desk, "GRANT bob TO desk"))
                    .hasFieldOrPropertyWithValue("SQLState", "42501");
            assertThatThrownBy(() -> executeSql(administrator, "CREATE USER second IN ROLE bob"))
                    .hasFieldOrPropertyWithValue("SQLState", "0LP01");
            assertThatThrownBy(() -> executeSql(desk, "TABLE shipments"))
                    .hasFieldOrPropertyWithValue("SQLState", "42501");

            executeSql(desk, "CREATE USER max");
            executeSql(desk, "BEGIN; GRANT max TO desk");
            executeSql(administrator, "ALTER ROLE max SET authentication = external");
            assertThatThrownBy(() -> executeSql(desk, "COMMIT")).hasFieldOrPropertyWithValue("SQLState", "40001");

            executeSql(desk, "CREATE USER eve; GRANT eve TO desk");
            assertThatThrownBy(() -> executeSql(administrator, "ALTER ROLE eve SET authentication = external"))
                    .hasMessageContaining("member \"desk\"");
        }
    }

    @Test
    void externalUserIsNoMappedRole() throws Exception {
        logIn("boss", issuer.signToken(issuer.createClaims("boss", "analysts"))).close();
        assertThatThrownBy(() -> cluster.executeSql(0, "ALTER ROLE boss SET external_groups = 'assistants'"))
                .hasFieldOrPropertyWithValue("SQLState", "0LP01");
        cluster.executeSql(0, "CREATE USER mapped; ALTER ROLE mapped SET external_groups = 'assistants'");
        assertThatThrownBy(() -> cluster.executeSql(0, "ALTER ROLE mapped SET authentication = external"))
                .hasFieldOrPropertyWithValue("SQLState", "0LP01");
    }

    @Test
    void refusalDoesNotShowWhetherThePasswordWasRight() throws Exception {
        addUser("outsider");
        String expectedMessage =
                catchThrowable(() -> logIn("outsider", "wrong")).getMessage();
        assertThatThrownBy(() -> logIn("outsider", "password-of-outsider")).hasMessage(expectedMessage);
        waitForAuditDetail("\"outsider\" is in no group");
    }

    @Test
    void typeOfATokenMayBeAFullMediaType() throws Exception {
        for (String type : List.of("JWT", "at+jwt", "application/jwt", "application/at+jwt")) {
            logIn("typed", issuer.signToken(issuer.createClaims("typed", "analysts"), type))
                    .close();
        }
        assertRefused("typed", issuer.signToken(issuer.createClaims("typed", "analysts"), "planted\0text"), "28P01");
        waitForAuditDetail("the type of the token");
        assertThat(cluster.executeSql(0, "SELECT FROM system.audit_log WHERE detail ~ 'planted'"))
                .isEmpty();
    }

    @Test
    void groupOfOneProviderGivesNoRoleOfTheOther() throws Exception {
        assertRefused("dn1", issuer.signToken(issuer.createClaims("dn1", "CN=Analysts, DC=freight")), "28P01");
        waitForAuditDetail("\"dn1\" is in no group");
        cluster.executeSql(
                0, "CREATE ROLE claimed; ALTER ROLE claimed SET external_groups = 'oidc:" + ANALYSTS_DN + "'");
        for (String userName : List.of("dn2", "dn3")) {
            addUser(userName);
            changeGroup("add", userName);
        }
        String sql = "SELECT pg_has_role('analysts', 'member'), pg_has_role('claimed', 'member')";
        try (Connection connection = logIn("dn2", issuer.signToken(issuer.createClaims("dn2", ANALYSTS_DN)))) {
            assertThat(executeSql(connection, sql)).containsExactly(List.of("f", "t"));
        }
        try (Connection connection = logIn("dn2", "password-of-dn2")) {
            assertThat(executeSql(connection, sql)).containsExactly(List.of("t", "t"));
        }
        try (Connection connection = logIn("dn3", "password-of-dn3")) {
            assertThat(executeSql(connection, sql)).containsExactly(List.of("t", "f"));
        }
    }

    @Test
    void directoryServerThatNeverRespondsIsSkipped() throws Exception {
        addUser("failover");
        changeGroup("add", "failover");
        try (ServerSocket silentServer = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Map<String, String> flags = new HashMap<>(settings);
            flags.put(
                    "ldap-urls",
                    "ldap://127.0.0.1:%1$d,ldaps://127.0.0.1:%1$d,%2$s"
                            .formatted(silentServer.getLocalPort(), settings.get("ldap-urls")));
            IdentityProvider provider = IdentityProviders.createProviders(Settings.load(NodeRole.WORKER, null, flags))
                    .getLast();
            assertThat(provider.verifyCredential("failover", "password-of-failover", Set.of(ANALYSTS_DN))
                            .groupNames())
                    .containsExactly(ANALYSTS_DN);
        }
    }

    @Test
    void retiredKeyIsNotReportedAsAnOutage() throws Exception {
        IdentityProvider provider = IdentityProviders.createProviders(Settings.load(NodeRole.WORKER, null, settings))
                .getFirst();
        String token = TokenIssuer.signToken(
                issuer.createClaims("kim"),
                new RSAKey.Builder(TokenIssuer.generateKey()).keyID("retired").build());
        for (int attemptIndex = 0; attemptIndex < 4; attemptIndex++) {
            assertThatThrownBy(() -> provider.verifyCredential("kim", token, Set.of()))
                    .hasMessageContaining("no matching key");
        }
    }

    @Test
    void configurationOfAnotherIssuerIsRefused() throws Exception {
        String aliasUrl = issuer.getUrl() + "-alias";
        Map<String, String> flags = new HashMap<>(settings);
        flags.put("oidc-issuer", aliasUrl);
        IdentityProvider provider = IdentityProviders.createProviders(Settings.load(NodeRole.WORKER, null, flags))
                .getFirst();
        String token = issuer.signToken(issuer.createClaims("kim").issuer(aliasUrl));

        assertThatThrownBy(() -> provider.verifyCredential("kim", token, Set.of()))
                .hasStackTraceContaining("names the issuer " + issuer.getUrl());
    }

    @Test
    void escapedSemicolonSeparatesNoGroups() throws Exception {
        String groupDn = "cn=sales\\;north," + BASE_DN;
        addUser("seller");
        directory.add("dn: " + groupDn, "objectClass: groupOfNames", "member: uid=seller," + BASE_DN);
        cluster.executeSql(
                0,
                "CREATE ROLE sellers; ALTER ROLE sellers SET external_groups = '" + groupDn
                        + "; shop\\\\; CORP\\sales'");

        assertRefused("fragment", issuer.signToken(issuer.createClaims("fragment", "north," + BASE_DN)), "28P01");
        logIn("seller", "password-of-seller").close();
        logIn("domain", issuer.signToken(issuer.createClaims("domain", "CORP\\sales")))
                .close();
    }

    @Test
    void concurrentFirstLoginsAllSucceed() throws Exception {
        String token = issuer.signToken(issuer.createClaims("pool", "analysts"));
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> rowCounts = IntStream.range(0, 12)
                    .mapToObj(index -> executor.submit(() -> {
                        try (Connection connection =
                                DriverManager.getConnection(cluster.getJdbcUrl(index % 2), "pool", token)) {
                            return executeSql(connection, "TABLE shipments").size();
                        }
                    }))
                    .toList();
            for (Future<Integer> rowCount : rowCounts) {
                assertThat(rowCount.get()).isOne();
            }
        }
    }

    @Test
    void webPageTakesAPasswordOrATokenUntilTheRoleLosesLogin() throws Exception {
        addUser("web");
        WebClient web = new WebClient(cluster);
        List<String> cookies = List.of(
                web.logIn("web", issuer.signToken(issuer.createClaims("web", "analysts"))),
                web.logIn("web", "password-of-web"));
        for (String cookie : cookies) {
            assertThat(web.post("page", "page=queries", cookie).statusCode()).isEqualTo(200);
        }
        cluster.executeSql(0, "ALTER ROLE web NOLOGIN");
        assertThat(web.post("page", "page=queries", cookies.getFirst()).statusCode())
                .isEqualTo(401);
        assertRefused("web", "password-of-web", "28P01");
        waitForAuditDetail("\"web\" is not permitted to log in");
    }

    @Test
    void credentialsTravelOnlyOverVerifiedTls() throws Exception {
        Map<String, String> flags = new HashMap<>(settings);
        flags.remove("identity-authority-file");
        List<IdentityProvider> providers =
                IdentityProviders.createProviders(Settings.load(NodeRole.WORKER, null, flags));
        String token = issuer.signToken(issuer.createClaims("kim"));
        assertThat(providers)
                .hasSize(2)
                .allSatisfy(provider -> assertThatThrownBy(() -> provider.verifyCredential("kim", token, Set.of()))
                        .hasStackTraceContaining("SSLHandshakeException"));

        // The constructors only parse these URLs.
        for (Map.Entry<String, String> url : Map.of(
                        "ldap-urls", "ldap://provider.invalid", "oidc-issuer", "http://provider.invalid")
                .entrySet()) {
            Map<String, String> plainFlags = new HashMap<>(settings);
            plainFlags.put(url.getKey(), url.getValue());
            assertThatThrownBy(
                            () -> IdentityProviders.createProviders(Settings.load(NodeRole.WORKER, null, plainFlags)))
                    .hasMessageContaining(url.getKey())
                    .hasMessageContaining("loopback");
        }
    }

    @Test
    @Order(Integer.MAX_VALUE)
    void outageEndsNoSessionAndLocksOutNoLocalRole() throws Exception {
        addUser("late");
        changeGroup("add", "late");
        String token = issuer.signToken(issuer.createClaims("late", "analysts"));
        logIn("late", token).close();
        try (Connection session = logIn("late", "password-of-late")) {
            directory.shutDown(true);
            issuer.close();
            assertThat(executeSql(session, "TABLE shipments")).hasSize(1);
        }
        assertRefused("late", "password-of-late", "57P03");
        logIn("late", token).close();

        cluster.killNodes("worker-2");
        cluster.startNodes("worker-2");
        assertRefused("late", token, "57P03");
        assertThat(cluster.executeSql(1, "TABLE shipments")).hasSize(1);
    }
}
