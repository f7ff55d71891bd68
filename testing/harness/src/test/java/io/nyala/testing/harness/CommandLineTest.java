package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.nyala.cli.NyalaCommand;
import io.nyala.cli.cluster.Ports;
import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.cli.connection.VerifyingSocketFactory;
import io.nyala.common.PortReservation;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the nyala command against real processes. */
@Timeout(180)
class CommandLineTest {
    @TempDir
    Path directory;

    private final PortReservation ports = Ports.reserveNodePorts(6);

    private record Outcome(int status, String output) {}

    @AfterEach
    void stopCluster() throws Exception {
        runCommand("cluster", "stop", "--dir", directory.toString());
        ports.close();
    }

    @Test
    void clusterWithTlsKeepsItsDataAcrossAStop() throws Exception {
        String root = directory.toString();
        String parentPid = "parent-pid=" + ProcessHandle.current().pid();
        String basePort = Integer.toString(ports.getBasePort());
        assertThat(runCommand(
                                "cluster",
                                "start",
                                "--dir",
                                root,
                                "--workers",
                                "2",
                                "--heap",
                                "256m",
                                "--base-port",
                                basePort,
                                "--tls",
                                "--set",
                                parentPid)
                        .status())
                .isZero();
        JsonNode nodes = readStatus();
        assertThat(nodes.findValuesAsString("role"))
                .containsExactly("worker", "worker", "health", "catalog", "catalog", "catalog");
        assertThat(nodes.findValuesAsString("http_url")).allMatch(url -> url.startsWith("https://"));
        String url = nodes.get(0).get("sql_url").asString();
        String verifiedUrl = url + "?sslmode=verify-full&sslrootcert=" + directory.resolve("tls/authority.pem");
        assertThat(runCommand("sql", "--url", verifiedUrl, "-c", "CREATE TABLE kept AS SELECT 42 AS answer")
                        .status())
                .isZero();
        checkCertificateVerification(url);
        checkCloseNotify(url);
        String boundUrl = url.replaceFirst(
                "postgresql://(.*):(.*)@(.*)", "jdbc:postgresql://$3?user=$1&password=$2&channelBinding=require");
        try (Connection connection = DriverManager.getConnection(boundUrl)) {
            assertThat(connection.isValid(0)).isTrue();
        }
        assertThatThrownBy(() -> ConnectionOptions.openConnection(url + "?sslmode=disable", "test"))
                .isInstanceOf(SQLException.class);

        assertThat(runCommand("cluster", "stop", "--dir", root).output()).contains("Stopped 6 nodes");
        assertThat(readStatus().findValuesAsString("running")).containsOnly("false");
        assertThat(runCommand("cluster", "start", "--dir", root, "--catalog-replicas", "1")
                        .output())
                .contains("cannot change to 1");
        assertThat(runCommand("cluster", "start", "--dir", root).status()).isZero();
        try (Connection connection = ConnectionOptions.openConnection(verifiedUrl, "test")) {
            assertThat(LocalCluster.executeSql(connection, "SELECT answer FROM kept"))
                    .containsExactly(List.of("42"));
        }
        for (String secretName : List.of("secret", "admin-password")) {
            String secret = Files.readString(directory.resolve(secretName)).strip();
            try (Stream<Path> files =
                    Files.find(directory, 2, (file, _) -> file.toString().matches(".*\\.(log|conf|jvm)"))) {
                assertThat(files)
                        .isNotEmpty()
                        .allSatisfy(file -> assertThat(file).content().doesNotContain(secret));
            }
        }
    }

    @Test
    void removedWorkersHandOverTheirFilesAndStayOut() throws SQLException {
        try (LocalCluster cluster = LocalCluster.start(directory, 5)) {
            String url = cluster.getSqlUrl(0);
            cluster.executeSql(0, "CREATE TABLE spread (id bigint, part bigint) PARTITIONED BY (part)");
            cluster.executeSql(0, "INSERT INTO spread SELECT id, id % 30 FROM generate_series(1, 3000) AS series (id)");
            assertThat(runCommand("node", "remove", "--url", url, "worker-9").output())
                    .contains("no worker named worker-9");

            assertThat(runCommand("node", "remove", "--url", url, "worker-5").output())
                    .contains("Removed worker-5");
            Await.waitUntil(
                    "the worker exits", () -> cluster.findProcess("worker-5").isEmpty());
            cluster.killNodes("worker-4");
            Await.waitUntil(
                    "the worker is dead", () -> cluster.readMetric("worker-1", "nyala_workers{state=\"dead\"}") == 2);
            assertThat(runCommand("node", "remove", "--url", url, "worker-4").output())
                    .contains("Removed worker-4");
            Await.waitUntil(
                    "all files have three replicas",
                    () -> cluster.executeSql(0, "SELECT 1 FROM system.files WHERE live_replica_count < 3")
                            .isEmpty());

            cluster.startAllNodes();
            Await.waitUntil(
                    "the removed workers exit",
                    () -> cluster.findProcess("worker-4").isEmpty()
                            && cluster.findProcess("worker-5").isEmpty());
            cluster.executeSql(1, "INSERT INTO spread VALUES (0, 0)");
            assertThat(cluster.executeSql(2, "SELECT count(*) FROM spread")).containsExactly(List.of("3001"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            cluster status                        | there is no cluster in
            cluster start --workers 0             | --workers must be from 1 to 1000
            cluster start --catalog-replicas 2    | must be 1 or 3
            cluster start --heap lots             | expected a size such as 512m
            cluster start --base-port 65530       | --base-port must be from 1 to
            cluster start --set colour=blue       | unknown setting colour
            """)
    void mistakesAreNamedInOneLine(String command, String expectedMessage) {
        Outcome outcome = runCommand(
                Stream.concat(Arrays.stream(command.split(" ", -1)), Stream.of("--dir", directory.toString()))
                        .toArray(String[]::new));
        assertThat(outcome.status()).isEqualTo(1);
        assertThat(outcome.output())
                .startsWith("error: ")
                .contains(expectedMessage)
                .doesNotContain("Exception");
    }

    private JsonNode readStatus() {
        return new JsonMapper()
                .readTree(runCommand("cluster", "status", "--dir", directory.toString(), "--json")
                        .output())
                .get("nodes");
    }

    private static Outcome runCommand(String... arguments) {
        PrintStream originalOutput = System.out;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        PrintWriter writer = new PrintWriter(output, true, StandardCharsets.UTF_8);
        System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
        try {
            int status = NyalaCommand.createCommandLine()
                    .setOut(writer)
                    .setErr(writer)
                    .execute(arguments);
            return new Outcome(status, output.toString(StandardCharsets.UTF_8));
        } finally {
            System.setOut(originalOutput);
        }
    }

    private void checkCertificateVerification(String url) throws Exception {
        Path foreignDirectory = directory.resolve("foreign");
        runCommand("certificate", "create", "--dir", foreignDirectory.toString(), "localhost");
        for (String mode : List.of("allow", "prefer", "require", "verify-ca")) {
            String prefix = url + "?sslmode=" + mode + "&sslrootcert=";
            ConnectionOptions.openConnection(prefix + directory.resolve("tls/authority.pem"), "test")
                    .close();
            assertThatThrownBy(
                            () -> ConnectionOptions.openConnection(
                                    prefix + foreignDirectory.resolve("authority.pem"), "test"),
                            mode)
                    .isInstanceOf(SQLException.class);
        }
    }

    /** Sends a CancelRequest over TLS 1.2, where the type of a record is not encrypted, and expects an alert record. */
    private void checkCloseNotify(String url) throws Exception {
        Properties properties = new Properties();
        properties.setProperty(
                "sslrootcert", directory.resolve("tls/authority.pem").toString());
        URI uri = URI.create(url);
        try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
            socket.getOutputStream().write(HexFormat.of().parseHex("0000000804d2162f"));
            assertThat(socket.getInputStream().read()).isEqualTo('S');
            SSLSocket tlsSocket = (SSLSocket)
                    new VerifyingSocketFactory(properties).createSocket(socket, uri.getHost(), uri.getPort(), false);
            tlsSocket.setEnabledProtocols(new String[] {"TLSv1.2"});
            tlsSocket.getOutputStream().write(HexFormat.of().parseHex("0000001004d2162e0000000000000000"));
            assertThat(socket.getInputStream().read()).isEqualTo(21);
        }
    }
}
