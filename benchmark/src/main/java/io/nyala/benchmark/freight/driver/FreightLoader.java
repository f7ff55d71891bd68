package io.nyala.benchmark.freight.driver;

import io.nyala.benchmark.cluster.BenchmarkCluster;
import io.nyala.benchmark.cluster.BenchmarkCluster.Worker;
import io.nyala.benchmark.freight.data.FileGenerator;
import io.nyala.benchmark.freight.data.FreightData;
import io.nyala.benchmark.freight.data.TableSpec;
import io.nyala.common.FileTrees;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the freight tables and registers their files with ALTER TABLE ... IMPORT FILES. */
public final class FreightLoader {
    private static final int SESSION_COUNT = 64;
    private static final int MAX_ATTEMPT_COUNT = 5;
    /** On one machine the import trees of all cold tables would take 6 million directories, so they go in groups. */
    private static final int FIRST_GROUP_TABLE_COUNT = 200;

    private FreightLoader() {}

    public static List<TableSpec> listTables(FreightData data) {
        return Stream.concat(
                        data.getHotTables().stream(),
                        IntStream.range(0, data.coldTables.getTableCount()).mapToObj(data.coldTables::getTable))
                .toList();
    }

    /**
     * Loads a local cluster unless the file urls in directory shows that it is loaded, and returns the workers' URLs.
     * Without copyDirectory, it resumes an interrupted load.
     */
    public static List<String> loadLocalCluster(
            FreightData data, BenchmarkCluster cluster, Path directory, @Nullable Path copyDirectory)
            throws IOException, InterruptedException, ExecutionException, SQLException {
        List<Worker> workers = cluster.listWorkers();
        List<String> urls = workers.stream().map(Worker::sqlUrl).toList();
        Path urlsFile = directory.resolve("urls");
        if (!Files.exists(urlsFile)) {
            generateAndImport(
                    data,
                    urls,
                    workers.stream().map(Worker::importDirectory).toList(),
                    directory.resolve("staging"),
                    copyDirectory);
            Files.write(urlsFile, urls);
        }
        return urls;
    }

    private static void generateAndImport(
            FreightData data,
            List<String> urls,
            List<Path> importDirectories,
            Path stagingDirectory,
            @Nullable Path copyDirectory)
            throws InterruptedException, ExecutionException, SQLException {
        Set<String> loadedNames = copyDirectory == null ? listLoadedTables(urls.getFirst()) : Set.of();
        FileTrees.deleteTree(stagingDirectory);
        Map<Integer, Path> directories = IntStream.range(0, urls.size())
                .boxed()
                .collect(Collectors.toMap(index -> index, importDirectories::get));
        FileGenerator generator = new FileGenerator(urls.size(), directories, stagingDirectory, copyDirectory);
        List<TableSpec> missingTables = listTables(data).stream()
                .filter(table -> !loadedNames.contains(table.name()))
                .toList();
        for (int startIndex = 0; startIndex < missingTables.size(); ) {
            // Table n has about 1/n of the files of the first, so these groups have similar numbers of files.
            List<TableSpec> tables = missingTables.subList(
                    startIndex, Math.min(missingTables.size(), Math.max(FIRST_GROUP_TABLE_COUNT, 3 * startIndex)));
            startIndex += tables.size();
            long startNanos = System.nanoTime();
            deleteImportTrees(importDirectories, tables);
            generator.generateTables(tables);
            System.out.printf(
                    "Generated %d tables up to %s in %.1f s%n",
                    tables.size(), tables.getLast().name(), (double) (System.nanoTime() - startNanos) / 1e9);
            importTables(tables, urls);
            deleteImportTrees(importDirectories, tables);
        }
        FileTrees.deleteTree(stagingDirectory);
    }

    /** Imports the tables that the cluster lacks, so it resumes an interrupted import. */
    public static void importMissingTables(FreightData data, List<String> urls)
            throws InterruptedException, ExecutionException, SQLException {
        Set<String> loadedNames = listLoadedTables(urls.getFirst());
        importTables(
                listTables(data).stream()
                        .filter(table -> !loadedNames.contains(table.name()))
                        .toList(),
                urls);
    }

    /** Replaces any table of the same name. */
    public static void importTables(List<TableSpec> tables, List<String> urls)
            throws InterruptedException, ExecutionException {
        long startNanos = System.nanoTime();
        Queue<TableSpec> pendingTables = new ConcurrentLinkedQueue<>(tables);
        List<Callable<Void>> sessions = IntStream.range(0, SESSION_COUNT)
                .<Callable<Void>>mapToObj(index -> () -> {
                    try (Connection connection =
                                    BenchmarkCluster.openConnection(urls.get(index * urls.size() / SESSION_COUNT));
                            Statement statement = connection.createStatement()) {

                        statement.execute("SET sync_mode = off");
                        for (TableSpec table = pendingTables.poll(); table != null; table = pendingTables.poll()) {
                            importTable(statement, table);
                        }
                    }
                    return null;
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Void> session : executor.invokeAll(sessions)) {
                session.get();
            }
        }
        System.out.printf(
                "Imported %d tables in %.1f s%n", tables.size(), (double) (System.nanoTime() - startNanos) / 1e9);
    }

    /** An overloaded catalog can leave an outcome unknown. If that commit took effect, the files have been moved. */
    private static void importTable(Statement statement, TableSpec table) throws SQLException {
        boolean isOutcomeUnknown = false;
        for (int attempt = 1; ; attempt++) {
            try {
                statement.execute(
                        "DROP TABLE IF EXISTS %s; %s; ALTER TABLE %s IMPORT FILES FROM '%s' (KEEP_HARD_LINKS) MOVE"
                                .formatted(table.name(), table.formatCreateStatement(), table.name(), table.name()));
                return;
            } catch (SQLException e) {
                isOutcomeUnknown |=
                        SqlState.STATEMENT_COMPLETION_UNKNOWN.getCode().equals(e.getSQLState());
                if (isOutcomeUnknown && hasTable(statement, table.name())) {
                    return;
                }
                if (attempt == MAX_ATTEMPT_COUNT) {
                    throw e;
                }
                System.out.println("Importing " + table.name() + " again: " + e.getMessage());
            }
        }
    }

    private static boolean hasTable(Statement statement, String tableName) throws SQLException {
        try (ResultSet rows = statement.executeQuery(
                "SELECT 1 FROM information_schema.tables WHERE table_name = '%s'".formatted(tableName))) {
            return rows.next();
        }
    }

    /** A table is created and imported in one commit, so one that exists is complete. */
    private static Set<String> listLoadedTables(String url) throws SQLException {
        try (Connection connection = BenchmarkCluster.openConnection(url);
                Statement statement = connection.createStatement()) {
            return Set.copyOf(AnswerChecker.readRows(statement.executeQuery(
                    "SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")));
        }
    }

    private static void deleteImportTrees(List<Path> importDirectories, List<TableSpec> tables) {
        importDirectories.parallelStream()
                .forEach(directory -> tables.forEach(table -> FileTrees.deleteTree(directory.resolve(table.name()))));
    }
}
