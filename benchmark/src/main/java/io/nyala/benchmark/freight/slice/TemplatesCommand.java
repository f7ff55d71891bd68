package io.nyala.benchmark.freight.slice;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.cluster.BenchmarkCluster.Worker;
import io.nyala.benchmark.freight.data.DataOptions;
import io.nyala.benchmark.freight.data.FileGenerator;
import io.nyala.benchmark.freight.data.FreightConfiguration;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.driver.AnswerChecker;
import io.nyala.benchmark.freight.driver.FreightLoader;
import io.nyala.benchmark.freight.query.FreightQuery;
import io.nyala.benchmark.freight.query.QueryClass;
import io.nyala.common.FileTrees;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command "benchmark freight templates". */
@Command(
        name = "templates",
        description = {
            "Measures the processor time of the query threads for each template, one query at a time, and checks every answer.",
            "The workers are those of a slice, with one processor each. Needs Linux and gcc."
        })
public final class TemplatesCommand implements Callable<Integer> {
    private static final int FLEET_WORKER_COUNT = 250;

    /** Enough draws to find several queries of each template. */
    private static final int DRAW_COUNT = 400;

    /** @param samplesMillis for each round, the mean time of the queries */
    private record Template(
            QueryClass queryClass,
            String name,
            Map<String, List<String>> expectedRowsBySql,
            List<Double> samplesMillis) {}

    @Mixin
    private DataOptions dataOptions = new DataOptions(FreightConfiguration.SLICE);

    @Option(names = "--dir", required = true, description = "Holds the cluster and its data")
    private Path directory = Path.of("");

    @Option(names = "--nyala", description = "The bin/nyala of the build to measure; default this one")
    private @Nullable Path otherCommand;

    @Option(
            names = "--duckdb-files",
            description = "Has DuckDB rewrite the files with its defaults before they are imported")
    private boolean usesDuckDbFiles;

    @Option(names = "--warmup-rounds", description = "Default ${DEFAULT-VALUE}")
    private int warmUpRoundCount = 10;

    @Option(names = "--rounds", description = "Default ${DEFAULT-VALUE}")
    private int roundCount = 7;

    @Option(names = "--cluster-argument", description = "Passed on to nyala cluster start")
    private List<String> clusterArguments = new ArrayList<>();

    @Override
    public Integer call() throws Exception {
        FreightData data = dataOptions.createData();
        List<Template> templates = QueryClass.listAnalystClasses().stream()
                .flatMap(queryClass -> drawTemplates(data, queryClass))
                .toList();
        Path nyalaCommand = otherCommand == null ? BenchmarkCluster.getOwnCommand() : otherCommand;
        try (BenchmarkCluster launched = BenchmarkCluster.startCluster(
                nyalaCommand, directory.resolve("cluster"), dataOptions.getWorkerCount(), clusterArguments)) {
            if (usesDuckDbFiles && !Files.exists(directory.resolve("urls"))) {
                importDuckDbFiles(data, launched.listWorkers());
            }
            List<String> urls = FreightLoader.loadLocalCluster(data, launched, directory, null);
            SliceCluster cluster = new SliceCluster(directory.resolve("cluster"), 1);
            cluster.launcher.stopNodes(cluster.workers);
            cluster.startNodes(nyalaCommand, cluster.workers);
            cluster.launcher.awaitCluster(cluster.directory.readSpec(), Map.of());
            cluster.moveCompilerThreads();
            try (Connection connection = BenchmarkCluster.openConnection(urls.getFirst());
                    Statement statement = connection.createStatement()) {
                for (int round = -warmUpRoundCount; round < roundCount; round++) {
                    // A worker starts its threads when it first needs them.
                    List<Path> threads = listQueryThreads(cluster);
                    for (Template template : templates) {
                        double millis = measureMillis(template, statement, threads);
                        if (round >= 0) {
                            template.samplesMillis.add(millis);
                        }
                    }
                }
            }
        }
        printReport(templates);
        return 0;
    }

    private static Stream<Template> drawTemplates(FreightData data, QueryClass queryClass) {
        int queryCount = queryClass == QueryClass.SWEEP || queryClass == QueryClass.HEAVY ? 2 : 10;
        return LongStream.range(0, DRAW_COUNT)
                .mapToObj(seed -> FreightQuery.createQuery(data, 0, queryClass, seed))
                .collect(Collectors.groupingBy(FreightQuery::templateName, TreeMap::new, Collectors.toList()))
                .entrySet()
                .parallelStream()
                .map(entry -> new Template(
                        queryClass,
                        entry.getKey(),
                        entry.getValue().stream()
                                .limit(queryCount)
                                .collect(Collectors.toMap(
                                        FreightQuery::sql,
                                        query -> query.expectedRows().apply(0),
                                        (first, _) -> first)),
                        new ArrayList<>()))
                .toList()
                .stream();
    }

    private void importDuckDbFiles(FreightData data, List<Worker> workers) throws Exception {
        Path original = directory.resolve("original");
        FileTrees.deleteTree(original);
        new FileGenerator(workers.size(), Map.of(), directory.resolve("staging"), original)
                .generateTables(data.getHotTables());
        try (Stream<Path> paths = Files.walk(original)) {
            paths.filter(Files::isRegularFile).toList().parallelStream()
                    .forEach(path -> rewriteFile(original, path, workers));
        }
        FileTrees.deleteTree(original);
        FreightLoader.importTables(
                data.getHotTables(), workers.stream().map(Worker::sqlUrl).toList());
    }

    private static void rewriteFile(Path root, Path path, List<Worker> workers) {
        Path copy = Path.of(path + ".rewritten");
        String relativePath = root.relativize(path).toString();
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=1");
                Statement statement = connection.createStatement()) {
            statement.execute("COPY (FROM read_parquet('%s', hive_partitioning = false)) TO '%s' (FORMAT parquet)"
                    .formatted(
                            path.toString().replace("'", "''"), copy.toString().replace("'", "''")));
            Files.delete(path);
            for (int index :
                    FileGenerator.chooseWorkers(relativePath, workers.size()).toArray()) {
                Path link = workers.get(index).importDirectory().resolve(relativePath);
                Files.createDirectories(Objects.requireNonNull(link.getParent()));
                Files.createLink(link, copy);
            }
        } catch (IOException | SQLException e) {
            throw new IllegalStateException("cannot rewrite " + path, e);
        }
    }

    private static List<Path> listQueryThreads(SliceCluster cluster) throws IOException {
        return cluster.launcher.findProcesses(cluster.workers).stream()
                .flatMap(process -> ThreadTime.readTimes(process).entrySet().stream())
                .filter(thread -> thread.getValue().name().equals("query"))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static double measureMillis(Template template, Statement statement, List<Path> threads)
            throws SQLException {
        long startNanos = sumRunNanos(threads);
        for (Map.Entry<String, List<String>> query : template.expectedRowsBySql.entrySet()) {
            List<String> rows = AnswerChecker.readRows(statement.executeQuery(query.getKey()));
            if (!rows.equals(query.getValue())) {
                throw new IllegalStateException(
                        "%s%nreturned %s%nexpected %s".formatted(query.getKey(), rows, query.getValue()));
            }
        }
        return (double) (sumRunNanos(threads) - startNanos) / 1e6 / template.expectedRowsBySql.size();
    }

    /** Skips the threads that have ended, such as those of the warm-up's private workers. */
    private static long sumRunNanos(List<Path> threads) {
        long nanos = 0;
        for (Path thread : threads) {
            try {
                nanos += Files.exists(thread)
                        ? Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", 2)[0])
                        : 0;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return nanos;
    }

    private void printReport(List<Template> templates) {
        Map<QueryClass, List<Double>> mediansByClass = new TreeMap<>();
        System.out.println("class       template            median ms  least ms");
        for (Template template : templates) {
            List<Double> samples = template.samplesMillis.stream()
                    .sorted(Comparator.naturalOrder())
                    .toList();
            double median = samples.get(samples.size() / 2);
            mediansByClass
                    .computeIfAbsent(template.queryClass, _ -> new ArrayList<>())
                    .add(median);
            System.out.printf(
                    "%-11s %-19s %9.2f %9.2f%n", template.queryClass, template.name, median, samples.getFirst());
        }
        double fleetMillis = 0;
        for (Map.Entry<QueryClass, List<Double>> entry : mediansByClass.entrySet()) {
            double meanMillis = entry.getValue().stream()
                    .mapToDouble(median -> median)
                    .average()
                    .orElseThrow();
            System.out.printf("%s %.2f, ", entry.getKey(), meanMillis);
            fleetMillis += entry.getKey() == QueryClass.LOOKUP
                    ? 0
                    : entry.getKey().getShare() * meanMillis * FLEET_WORKER_COUNT / dataOptions.getWorkerCount();
        }
        System.out.printf("mean query of the fleet without lookups %.1f ms%n", fleetMillis);
    }
}
