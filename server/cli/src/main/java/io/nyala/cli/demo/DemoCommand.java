package io.nyala.cli.demo;

import io.nyala.cli.cluster.ClusterCommand;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.ClusterOptions;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.cli.sql.OutputFormat;
import io.nyala.daemon.config.NodeRole;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The demo command. */
@Command(
        name = "demo",
        description =
                "Starts a local cluster, loads sample freight data, runs sample queries, and prints how to connect and how to stop.")
public final class DemoCommand implements Callable<Integer> {
    private static final long HEAP_BYTES = 1L << 30;

    @Option(names = "--dir", paramLabel = "DIRECTORY", description = "The cluster's directory. Default: .nyala/demo.")
    private Path root = Path.of(".nyala", "demo");

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The first port. Default: the first free range from 5440.")
    private @Nullable Integer basePort;

    @Override
    public Integer call() throws IOException, InterruptedException, SQLException {
        ClusterDirectory directory = new ClusterDirectory(root);
        PrintWriter output = new PrintWriter(System.out, true, System.out.charset());
        output.println("Starting a cluster in " + directory.getRoot());
        ClusterSpec spec = new ClusterLauncher(directory)
                .startCluster(new ClusterOptions(
                        null, null, basePort, directory.hasCluster() ? null : Long.valueOf(HEAP_BYTES), Map.of()));
        NodeSpec worker = spec.getNodes(NodeRole.WORKER).getFirst();
        try (Connection connection = ConnectionOptions.openConnection(directory.getSqlUrl(worker), "nyala demo")) {
            runSamples(connection, output);
        }
        output.println("The cluster keeps running.");
        ClusterCommand.printUsage(directory, worker);
        return 0;
    }

    /** Loads the sample tables in one transaction, unless they exist, and prints the sample queries with their results. */
    public static void runSamples(Connection connection, PrintWriter output) throws IOException, SQLException {
        try (Statement statement = connection.createStatement()) {
            if (!statement
                    .executeQuery("SELECT 1 FROM system.tables WHERE table_name = 'shipments'")
                    .next()) {
                connection.setAutoCommit(false);
                for (SampleStep step : SampleStep.readSteps(DemoCommand.class, "schema.sql")) {
                    output.println(step.title());
                    statement.execute(step.sql());
                }
                connection.setAutoCommit(true);
            }
            for (SampleStep query : SampleStep.readSteps(DemoCommand.class, "queries.sql")) {
                output.printf("%n-- %s%n%s%n%n", query.title(), query.sql());
                long startNanos = System.nanoTime();
                ResultSet result = statement.executeQuery(query.sql());
                long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
                OutputFormat.ALIGNED.printRows(result, output);
                output.printf("Time: %d ms%n", elapsedMillis);
            }
            output.println();
        }
    }
}
