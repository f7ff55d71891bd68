package io.nyala.benchmark.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.postgresql.util.PSQLState;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster that is started and stopped through bin/nyala, as a user would. */
public final class BenchmarkCluster implements AutoCloseable {
    public record Worker(String name, long pid, String sqlUrl, String httpUrl, Path importDirectory) {
        public double getCpuSeconds() {
            return ProcessHandle.of(pid)
                            .orElseThrow()
                            .info()
                            .totalCpuDuration()
                            .orElseThrow()
                            .toMillis()
                    / 1e3;
        }
    }

    private final Path nyalaCommand;
    private final Path directory;
    private final Map<String, String> environment;

    private BenchmarkCluster(Path nyalaCommand, Path directory, Map<String, String> environment) {
        this.environment = environment;
        this.nyalaCommand = nyalaCommand;
        this.directory = directory;
    }

    /** Creates the cluster in directory, or restarts the one that is there. */
    public static BenchmarkCluster startCluster(Path directory, int workerCount, List<String> extraArguments)
            throws IOException, InterruptedException {
        return startCluster(getOwnCommand(), directory, workerCount, extraArguments);
    }

    /** Returns the bin/nyala of the checkout that runs the benchmark. */
    public static Path getOwnCommand() {
        return Path.of(System.getProperty("nyala.home"), "bin", "nyala");
    }

    public static BenchmarkCluster startCluster(
            Path nyalaCommand, Path directory, int workerCount, List<String> extraArguments)
            throws IOException, InterruptedException {
        return startCluster(nyalaCommand, directory, workerCount, extraArguments, Map.of());
    }

    /** @param environment further environment variables of all nodes */
    public static BenchmarkCluster startCluster(
            Path nyalaCommand,
            Path directory,
            int workerCount,
            List<String> extraArguments,
            Map<String, String> environment)
            throws IOException, InterruptedException {
        BenchmarkCluster cluster = new BenchmarkCluster(nyalaCommand, directory, environment);
        cluster.runCommand(
                "start",
                Stream.concat(Stream.of("--workers", Integer.toString(workerCount)), extraArguments.stream())
                        .toList());
        return cluster;
    }

    public List<Worker> listWorkers() throws IOException, InterruptedException {
        JsonNode nodes = JsonMapper.shared()
                .readTree(runCommand("status", List.of("--json")))
                .get("nodes");
        return nodes.valueStream()
                .filter(node -> node.get("role").asString().equals("worker"))
                .map(node -> new Worker(
                        node.get("name").asString(),
                        node.get("pid").asLong(0),
                        node.get("sql_url").asString(),
                        node.get("http_url").asString(),
                        Path.of(node.get("import_directory").asString())))
                .toList();
    }

    /** Connects to a JDBC URL, or to a libpq URI with a user and a password, and sets query_cache = off. */
    public static Connection openConnection(String url) throws SQLException {
        return disableQueryCache(connectToUrl(url));
    }

    /** Sets query_cache = off, unless the server lacks that setting, and returns connection. */
    public static Connection disableQueryCache(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("SET query_cache = off");
        } catch (SQLException e) {
            if (!PSQLState.UNDEFINED_OBJECT.getState().equals(e.getSQLState())) {
                connection.close();
                throw e;
            }
        }
        return connection;
    }

    private static Connection connectToUrl(String url) throws SQLException {
        if (url.startsWith("jdbc:")) {
            return DriverManager.getConnection(url);
        }
        URI uri = URI.create(url);
        String[] credentials = uri.getUserInfo().split(":", 2);
        String parameters = "?socketTimeout=600" + (uri.getRawQuery() == null ? "" : "&" + uri.getRawQuery());
        return DriverManager.getConnection(
                "jdbc:postgresql://" + uri.getHost() + ":" + uri.getPort() + uri.getRawPath() + parameters,
                credentials[0],
                credentials[1]);
    }

    /** Runs a cluster subcommand, such as start-node, and returns its standard output. */
    public String runCommand(String subcommand, List<String> arguments) throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(List.of(nyalaCommand.toString(), "cluster", subcommand, "--dir", directory.toString()));
        command.addAll(arguments);
        ProcessBuilder builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
        builder.environment().putAll(environment);
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.waitFor() != 0) {
            throw new IOException(String.join(" ", command) + " failed: " + output);
        }
        return output;
    }

    /** Stops the nodes and keeps their files. */
    @Override
    public void close() throws IOException {
        try {
            runCommand("stop", List.of());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
