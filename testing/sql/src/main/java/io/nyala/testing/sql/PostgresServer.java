package io.nyala.testing.sql;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.security.auth.module.UnixSystem;
import io.nyala.cli.cluster.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A private PostgreSQL on loopback, with the C.UTF-8 locale, as the oracle of tests. It runs as nobody under root. */
public final class PostgresServer implements AutoCloseable {
    private static final Path INSTALLATIONS_DIRECTORY =
            Path.of(System.getProperty("nyala.oracle.installations", "/usr/lib/postgresql"));
    private static final String USER_NAME = "oracle";
    private static final String UNPRIVILEGED_ACCOUNT = "nobody";
    private static final int FIRST_PORT = 31_100;
    private static final int LAST_PORT = 32_700;
    private static final Pattern PARTITION_CLAUSE = Pattern.compile("(?i)\\s+PARTITIONED BY \\([^)]*\\)");

    private final Path directory = Files.createTempDirectory("nyala-postgres-");
    private final Path programDirectory = findProgramDirectory();
    private final boolean isRoot = new UnixSystem().getUid() == 0;
    private final String password = UUID.randomUUID().toString();
    private final int port = Ports.findFreeRange(ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT), 1);
    private final Thread shutdownHook = new Thread(this::stopServer);

    private PostgresServer() throws IOException {
        Files.writeString(directory.resolve("password"), password);
        if (isRoot) {
            runCommand(List.of("chown", "-R", UNPRIVILEGED_ACCOUNT, directory.toString()));
        }
        runProgram(
                "initdb",
                "-D",
                "data",
                "-U",
                USER_NAME,
                "--pwfile=password",
                "--auth=scram-sha-256",
                "--locale=C.UTF-8",
                "--no-sync");
        String options = "-p " + port + " -h 127.0.0.1 -k '' -F -c jit=off -c max_parallel_workers_per_gather=0"
                + " -c autovacuum=off -c log_min_messages=panic";
        runProgram("pg_ctl", "start", "-D", "data", "-l", "server.log", "-o", options);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    public static PostgresServer start() {
        try {
            return new PostgresServer();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Connects as a superuser. As with Nyala, the driver sets the session's time zone to the JVM's. */
    public Connection openConnection() throws SQLException {
        return openConnection("postgres");
    }

    public Connection openConnection(String databaseName) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + port + "/" + databaseName, USER_NAME, password);
    }

    /** Returns a libpq URI with the superuser's credentials. */
    public String getSqlUrl() {
        return "postgresql://%s:%s@127.0.0.1:%d/postgres".formatted(USER_NAME, password, port);
    }

    /** Removes PARTITIONED BY, so that one CREATE TABLE statement serves both systems. */
    public static String removePartitioning(String sql) {
        return PARTITION_CLAUSE.matcher(sql).replaceAll("");
    }

    /** Stops the server and deletes its files. */
    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        stopServer();
    }

    private void stopServer() {
        try {
            runProgram("pg_ctl", "stop", "-D", "data", "-m", "immediate");
            runCommand(List.of("rm", "-rf", directory.toString()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns the oldest installation, which is the nearest to version 15. */
    private static Path findProgramDirectory() throws IOException {
        try (Stream<Path> installations = Files.list(INSTALLATIONS_DIRECTORY)) {
            return installations
                    .map(installation -> installation.resolve("bin"))
                    .filter(programs -> Files.exists(programs.resolve("initdb")))
                    .min(Comparator.naturalOrder())
                    .orElseThrow(() -> new IOException(
                            "no PostgreSQL server in " + INSTALLATIONS_DIRECTORY + "; bin/test installs one"));
        }
    }

    private void runProgram(String name, String... arguments) throws IOException {
        List<String> command = new ArrayList<>();
        if (isRoot) {
            command.addAll(List.of("setpriv", "--reuid=" + UNPRIVILEGED_ACCOUNT, "--regid=nogroup", "--clear-groups"));
        }
        command.add(programDirectory.resolve(name).toString());
        command.addAll(List.of(arguments));
        runCommand(command);
    }

    private void runCommand(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
    }
}
