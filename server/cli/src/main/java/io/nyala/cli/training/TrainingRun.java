package io.nyala.cli.training;

import io.nyala.cli.NyalaCommand;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.ClusterOptions;
import io.nyala.cli.cluster.ClusterSpec;
import io.nyala.cli.cluster.NodeSpec;
import io.nyala.cli.cluster.Ports;
import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.cli.demo.DemoCommand;
import io.nyala.cli.demo.SampleStep;
import io.nyala.common.PortReservation;
import io.nyala.daemon.Daemon;
import io.nyala.daemon.DaemonMain;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.warmup.BlockingCompilation;
import io.nyala.daemon.warmup.SampleStatements;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.management.JMException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The workload from which bin/aot-cache records the JDK's AOT cache: all roles in one JVM, the sample queries, and the
 * common kinds of statement and command. Whatever runs here is loaded and linked before a real node starts.
 */
public final class TrainingRun {
    private static final Logger LOG = LoggerFactory.getLogger(TrainingRun.class);
    private static final int WORKER_COUNT = 4;
    private static final int ROUND_COUNT = 5;
    private static final int LARGE_QUERY_ROUND_COUNT = 20;
    private static final int SMALL_QUERY_ROUND_COUNT = 80;
    private static final int SMALL_QUERIES_PER_ROUND = 60;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    private TrainingRun() {}

    /** The argument is an empty directory. */
    public static void main(String[] arguments) {
        DaemonMain.configureLogging("info");
        try {
            CompletableFuture.runAsync(
                            () -> runWorkload(Path.of(arguments[0])),
                            task -> Thread.ofPlatform().start(task))
                    .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                    .join();
        } catch (RuntimeException e) {
            LOG.error("The training run failed", e);
            Runtime.getRuntime().halt(1);
        }
        logStep(4, "writing the cache");
        System.exit(0);
    }

    /** bin/aot-cache shows the latest of these lines. */
    private static void logStep(int stepNumber, String description) {
        LOG.info("Training step {} of 4: {}", stepNumber, description);
    }

    private static void runWorkload(Path root) {
        try (PortReservation ports = Ports.reserveNodePorts(WORKER_COUNT + 4)) {
            logStep(1, "starting a temporary cluster");
            // Loads the management classes that a starting worker needs.
            BlockingCompilation.enableBlocking();
            BlockingCompilation.disableBlocking();
            ClusterDirectory directory = new ClusterDirectory(root);
            ClusterSpec spec = ClusterSpec.create(
                    new ClusterOptions(WORKER_COUNT, 3, ports.getBasePort(), null, Map.of("bootstrap-workers", "1")));
            directory.createCertificate();
            directory.writeSpec(spec);
            List<Daemon> daemons = startDaemons(directory, spec);
            ClusterLauncher launcher = new ClusterLauncher(directory);
            launcher.awaitCluster(spec, Map.of());
            String url = directory.getSqlUrl(spec.getNodes(NodeRole.WORKER).getFirst());
            runStatements(url);
            for (NodeSpec node : spec.nodes()) {
                launcher.fetchPage(node, "/metrics");
            }
            NyalaCommand.createCommandLine().execute("cluster", "status", "--dir", root.toString());
            NyalaCommand.createCommandLine().execute("sql", "--url", url, "-c", "SELECT count(*) FROM shipments");
            daemons.getFirst().close();
            createDaemon(directory, spec, spec.nodes().getFirst()).start();
        } catch (IOException | SQLException | InterruptedException | JMException e) {
            throw new IllegalStateException(e);
        }
    }

    private static List<Daemon> startDaemons(ClusterDirectory directory, ClusterSpec spec)
            throws IOException, InterruptedException {
        List<Daemon> daemons = new ArrayList<>();
        for (NodeSpec node : spec.nodes().reversed()) {
            daemons.addFirst(createDaemon(directory, spec, node));
            daemons.getFirst().start();
        }
        return daemons;
    }

    private static Daemon createDaemon(ClusterDirectory directory, ClusterSpec spec, NodeSpec node) throws IOException {
        return new Daemon(Settings.load(node.role(), directory.writeNodeConfig(spec, node), Map.of()));
    }

    /** Makes the code that runs once per query or per file hot, so that the cache has its profiles too. */
    private static void runSmallQueries(Statement statement) throws SQLException {
        statement.execute("""
                CREATE TABLE small_events PARTITIONED BY (day, region, kind) AS SELECT * FROM events WHERE id % 13 = 0;
                DROP TABLE events;
                ALTER TABLE small_events RENAME TO events""");

        for (int round = 0; round < SMALL_QUERY_ROUND_COUNT; round++) {
            statement.execute(SampleStatements.getRoundSettings(round));
            for (String sql : SampleStatements.QUERIES) {
                statement.execute(sql);
            }
            for (int index = 0; index < SMALL_QUERIES_PER_ROUND; index++) {
                SampleStatements.executeSmallQuery(statement.getConnection(), round * SMALL_QUERIES_PER_ROUND + index);
            }
        }
    }

    private static void runLargeQueries(Statement statement) throws SQLException {
        for (String sql : SampleStatements.LARGE_INSERTS) {
            statement.execute(sql);
        }
        for (int round = 0; round < LARGE_QUERY_ROUND_COUNT; round++) {
            statement.execute(SampleStatements.getRoundSettings(round));
            for (String sql : SampleStatements.LARGE_QUERIES) {
                statement.execute(sql);
            }
        }
    }

    private static void runStatements(String url) throws IOException, SQLException {
        try (Connection connection = ConnectionOptions.openConnection(url, "training");
                Statement statement = connection.createStatement()) {
            logStep(2, "loading and querying sample data");
            DemoCommand.runSamples(connection, new PrintWriter(Writer.nullWriter()));
            for (int round = 0; round < ROUND_COUNT; round++) {
                for (String sql : SampleStatements.STATEMENTS) {
                    statement.execute(sql);
                }
                for (SampleStep step : SampleStep.readSteps(TrainingRun.class, "training.sql")) {
                    statement.execute(step.sql());
                }
            }
            logStep(3, "running small queries");
            runSmallQueries(statement);
            runLargeQueries(statement);
            connection.getMetaData().getColumns(null, null, "shipments", null).close();
            connection.getMetaData().getTables(null, null, null, null).close();
        }
    }
}
