package io.nyala.testing.harness;

import static io.nyala.testing.harness.LocalCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nimbusds.jwt.JWTClaimsSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Which roles the session of an external user has, and when it ends. */
@Timeout(240)
class ExternalSessionTest extends SingleSignOnTestBase {
    @Test
    void sessionEndsWithItsToken() throws Exception {
        // With the 60 s by which clocks may differ, the token is valid for 20 s.
        String token = issuer.signToken(issuer.createClaims("departed", "analysts")
                .claim("exp", Instant.now().getEpochSecond() - 40));
        WebClient web = new WebClient(cluster);
        try (Connection session = logIn("departed", token);
                Connection loader = logIn("departed", token)) {
            String cookie = web.logIn("departed", token);
            executeSql(loader, "BEGIN; CREATE TEMPORARY TABLE loaded AS TABLE shipments");
            Await.waitUntil(
                    "the token has expired",
                    () -> catchThrowable(() -> logIn("departed", token).close()) != null);
            assertRefused("departed", token, "28P01");

            assertThat(catchThrowable(() -> executeSql(session, "TABLE shipments")))
                    .as("the error of a query after the expiry")
                    .isNotNull();
            assertThat(web.post("page", "page=queries", cookie).statusCode()).isEqualTo(401);
            executeSql(loader, "INSERT INTO loaded TABLE shipments");
            executeSql(loader, "COMMIT");
            assertThatThrownBy(() -> executeSql(loader, "TABLE shipments")).isInstanceOf(SQLException.class);
        }
    }

    @Test
    void sessionEndsWhenTheDirectoryRemovesItsUser() throws Exception {
        for (String userName : List.of("leaver", "stayer")) {
            addUser(userName);
            changeGroup("add", userName);
        }
        WebClient web = new WebClient(cluster);
        String cookie = web.logIn("leaver", "password-of-leaver");
        try (Connection stayer = logIn("stayer", "password-of-stayer");
                Connection leaver = logIn("leaver", "password-of-leaver")) {
            directory.delete("uid=leaver," + BASE_DN);

            Await.waitUntil(
                    "the session has ended", () -> catchThrowable(() -> executeSql(leaver, "SELECT 1")) != null);
            Await.waitUntil(
                    "the web login has ended",
                    () -> web.post("page", "page=queries", cookie).statusCode() == 401);
            assertThat(executeSql(stayer, "TABLE shipments")).hasSize(1);
        }
    }

    @Test
    void userMayBeInMoreGroupsThanASearchReturns() throws Exception {
        addUser("joiner");
        for (int groupIndex = 0; groupIndex <= SIZE_LIMIT; groupIndex++) {
            directory.add(
                    "dn: cn=club" + groupIndex + "," + BASE_DN,
                    "objectClass: groupOfNames",
                    "member: uid=joiner," + BASE_DN);
        }
        cluster.executeSql(
                0,
                "CREATE ROLE clubs; ALTER ROLE clubs SET external_groups = '%s'"
                        .formatted(IntStream.rangeClosed(0, SIZE_LIMIT)
                                .mapToObj(groupIndex -> "cn=club" + groupIndex + "," + BASE_DN)
                                .collect(Collectors.joining(";"))));

        try (Connection session = logIn("joiner", "password-of-joiner")) {
            assertThat(executeSql(session, "SELECT pg_has_role('clubs', 'member'), pg_has_role('analysts', 'member')"))
                    .containsExactly(List.of("t", "f"));
        }
    }

    @Test
    void loginWithoutGroupInformationLiftsNoRestrictivePolicy() throws Exception {
        addUser("temp");
        directory.add("dn: cn=temps," + BASE_DN, "objectClass: groupOfNames", "member: uid=temp," + BASE_DN);
        cluster.executeSql(0, """
                CREATE ROLE limited; CREATE ROLE temps IN ROLE limited; ALTER ROLE temps SET external_groups = 'temps';
                CREATE USER newcomer; ALTER ROLE newcomer SET authentication = external;
                CREATE TABLE rates AS SELECT generate_series(1, 100) AS id; GRANT SELECT ON rates TO PUBLIC;
                ALTER TABLE rates ENABLE ROW LEVEL SECURITY; CREATE POLICY everyone ON rates USING (true);
                CREATE POLICY few ON rates AS RESTRICTIVE TO limited USING (id <= 10)""");
        try (Connection session = logIn("temp", issuer.signToken(issuer.createClaims("temp", "temps")))) {
            for (String userName : List.of("temp", "newcomer")) {
                for (JWTClaimsSet.Builder claims : List.of(
                        issuer.createClaims(userName).claim("groups", null),
                        issuer.createClaims(userName).claim("groups", Map.of()),
                        issuer.createClaims(userName).claim("groups", List.of(Map.of("value", "temps"))),
                        issuer.createClaims(userName).claim("groups", "drivers,temps"),
                        issuer.createClaims(userName).claim("groups", "temps drivers"),
                        issuer.createClaims(userName).claim("groups", "analysts; temps"),
                        issuer.createClaims(userName).claim("groups", "[\"drivers\", \"temps\"]"),
                        issuer.createClaims(userName).claim("hasgroups", true).claim("groups", null),
                        issuer.createClaims(userName).claim("_claim_names", Map.of("groups", "src1")))) {
                    assertRefused(userName, issuer.signToken(claims), "28P01");
                }
            }
            logIn("temp", "password-of-temp").close();
            logIn("temp", issuer.signToken(issuer.createClaims("temp").claim("groups", "temps")))
                    .close();
            logIn("newcomer", issuer.signToken(issuer.createClaims("newcomer").claim("groups", "former-temps")))
                    .close();
            assertThat(executeSql(session, "TABLE rates")).hasSize(10);

            for (String otherEntry : List.of("; temps", "")) {
                cluster.executeSql(0, "ALTER ROLE temps SET external_groups = 'cn=temps," + BASE_DN + otherEntry + "'");
                logIn("temp", issuer.signToken(issuer.createClaims("temp", "analysts")))
                        .close();
                assertThat(executeSql(session, "TABLE rates")).hasSize(10);
            }
            assertRefused("newcomer", issuer.signToken(issuer.createClaims("newcomer", "analysts")), "28P01");
            waitForAuditDetail("whether the user belongs to role \"temps\"");

            directory.delete("cn=temps," + BASE_DN);
            logIn("temp", "password-of-temp").close();
            assertThat(executeSql(session, "TABLE rates")).hasSize(100);
        } finally {
            cluster.executeSql(0, "DROP TABLE rates");
        }
    }

    @Test
    void tokenWithoutGroupsRevokesNothing() throws Exception {
        String token = issuer.signToken(issuer.createClaims("scoped").claim("groups", null));
        try (Connection session = logIn("scoped", issuer.signToken(issuer.createClaims("scoped", "analysts")))) {
            assertRefused("scoped", token, "28P01");
            assertThat(executeSql(session, "TABLE shipments")).hasSize(1);
        }
        logIn("scoped", issuer.signToken(issuer.createClaims("scoped"))).close();
        logIn("scoped", token).close();
    }
}
