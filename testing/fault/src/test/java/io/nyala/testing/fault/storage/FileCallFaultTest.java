package io.nyala.testing.fault.storage;

import static io.nyala.testing.harness.Await.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.common.FileTrees;
import io.nyala.testing.harness.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.io.PrintStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fails the first file call of an operation, then the second, and so on, on a worker or in the command. Each run must store
 * exactly the rows of its input, or fail with nothing stored and no source lost.
 */
@Timeout(600)
class FileCallFaultTest {
    private static final String MOVE = "ALTER TABLE t IMPORT FILES FROM 'tree' MOVE";
    private static final List<String> EXPECTED_IDS = List.of("1", "2");

    @TempDir
    static Path root;

    private static StorageCluster cluster;
    private static Connection connection;
    private static Process commandProcess;
    private static RandomAccessFile counterFile;

    @FunctionalInterface
    private interface Trial {
        /** Calls runWithFault once. */
        void runTrial() throws Exception;
    }

    /** Runs a command for each line of its input, and prints each exit status, since a JVM per trial would take minutes. */
    static final class CommandLoop {
        private CommandLoop() {}

        public static void main(String[] arguments) {
            PrintStream statusOutput = System.out;
            System.setOut(System.err);
            new BufferedReader(new InputStreamReader(System.in, UTF_8))
                    .lines()
                    .forEach(line -> statusOutput.println(
                            NyalaCommand.createCommandLine().execute(line.split("\t", -1))));
        }
    }

    private int callNumber;
    private boolean hasFailedCall;

    @BeforeAll
    static void startCluster() throws Exception {
        assertThat(new ProcessBuilder(
                                "gcc",
                                "-shared",
                                "-fPIC",
                                "-o",
                                root.resolve("faults.so").toString(),
                                "src/test/c/fail_file_call.c")
                        .inheritIO()
                        .start()
                        .waitFor())
                .isZero();
        counterFile = new RandomAccessFile(root.resolve("counter").toFile(), "rw");
        writeCounter(0);
        cluster = StorageCluster.start(root.resolve("cluster"), 2, Map.of());
        cluster.nodes().killNodes(cluster.getName(0));
        commandProcess = startCommandProcess();
        assertThat(runCommand(
                        "cluster", "start", "--dir", root.resolve("cluster").toString()))
                .isZero();
        connection = cluster.nodes().openConnection(0);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
        commandProcess.destroyForcibly();
        counterFile.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        cluster.query("DROP TABLE IF EXISTS t; CREATE TABLE t (id bigint)");
    }

    @Test
    void importStoresAllRowsOrNone() throws Exception {
        failEachCall(() -> {
            writeSources();
            checkRows(runWithFault(() -> trySql("ALTER TABLE t IMPORT FILES FROM 'tree'")));
        });
    }

    @Test
    void moveStoresAllRowsOrKeepsItsSources() throws Exception {
        failEachCall(() -> {
            Path source = writeSources();
            if (!checkRows(runWithFault(() -> trySql(MOVE)))) {
                waitUntil("the repeated MOVE succeeds", () -> {
                    if (trySql(MOVE)) {
                        return true;
                    }
                    // A worker refuses a source whose fsync has failed until it is written again.
                    Files.write(source, Files.readAllBytes(source), StandardOpenOption.WRITE);
                    return false;
                });
                checkRows(true);
            }
            assertThat(cluster.nodes().getImportDirectory(cluster.getName(0)).resolve("tree"))
                    .isEmptyDirectory();
        });
    }

    @Test
    void rollbackReturnsAllSources() throws Exception {
        writeSources();
        failEachCall(() -> {
            LocalCluster.executeSql(connection, "BEGIN; " + MOVE);
            runWithFault(() -> trySql("ROLLBACK") && trySql("ALTER TABLE t IMPORT FILES FROM 'tree/absent'"));
            waitUntil("the import succeeds", () -> trySql("ALTER TABLE t IMPORT FILES FROM 'tree'"));
            checkRows(true);
        });
    }

    @Test
    void uploadStoresAllRowsOrNone() throws Exception {
        cluster.query("INSERT INTO t SELECT (random() * 1e15)::bigint FROM generate_series(1, 40000)");
        List<String> expectedSum = cluster.query("SELECT count(*), sum(id) FROM t");
        Path tree = root.resolve("upload");
        assertThat(runInProcess("export", tree)).isZero();
        failEachCall(() -> {
            cluster.query("TRUNCATE t");
            boolean isSuccess = runWithFault(() -> runInProcess("load", tree) == 0);
            assertThat(cluster.query("SELECT count(*), sum(id) FROM t"))
                    .isEqualTo(isSuccess ? expectedSum : List.of("0|null"));
        });
    }

    @Test
    void loadCommandStoresAllRowsOrNone() throws Exception {
        Path tree = Files.createDirectories(root.resolve("input"));
        Files.move(writeSources(), tree.resolve("1.parquet"));
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(tree.resolve("2.csv.gz")))) {
            output.write("id\n2\n".getBytes(UTF_8));
        }
        failEachCall(() -> checkRows(runWithFault(() -> runCommand(createArguments("load", tree)) == 0)));
    }

    @Test
    void exportWritesAllRowsOrFails() throws Exception {
        Path tree = root.resolve("output/tree");
        failEachCall(() -> {
            cluster.query("INSERT OVERWRITE t VALUES (1), (2)");
            FileTrees.deleteTree(root.resolve("output"));
            if (runWithFault(() -> runCommand(createArguments("export", tree)) == 0) || Files.exists(tree)) {
                cluster.query("TRUNCATE t");
                assertThat(runInProcess("load", tree)).isZero();
                checkRows(true);
            }
        });
    }

    private void failEachCall(Trial trial) throws Exception {
        do {
            callNumber++;
            trial.runTrial();
        } while (hasFailedCall);
        assertThat(callNumber).as("the number of trials").isGreaterThan(3);
    }

    /** Returns whether operation succeeded. */
    private boolean runWithFault(Callable<Boolean> operation) throws Exception {
        writeCounter(callNumber);
        boolean isSuccess = operation.call();
        counterFile.seek(0);
        hasFailedCall = Integer.reverseBytes(counterFile.readInt()) <= 0;
        writeCounter(0);
        return isSuccess;
    }

    /** Empties the table afterwards. */
    private boolean checkRows(boolean isSuccess) throws SQLException {
        assertThat(cluster.query("SELECT id FROM t ORDER BY id"))
                .as("after a failure of call %d", callNumber)
                .isEqualTo(isSuccess ? EXPECTED_IDS : List.of());
        assertThat(isSuccess || hasFailedCall).as("success without a fault").isTrue();
        LocalCluster.executeSql(connection, "TRUNCATE t");
        return isSuccess;
    }

    /** Each worker has a part of the rows, so that the import can succeed without the first, whose source this returns. */
    private static Path writeSources() throws IOException {
        for (String name : cluster.nodes().getWorkerNames()) {
            FileTrees.deleteTree(cluster.nodes().getImportDirectory(name).resolve("tree"));
        }
        cluster.writeSource(1, 2);
        return cluster.writeSource(0, 1);
    }

    private static boolean trySql(String sql) {
        try {
            LocalCluster.executeSql(connection, sql);
            return true;
        } catch (SQLException e) {
            System.out.println(sql + ": " + e.getMessage());
            return false;
        }
    }

    private static void writeCounter(int value) throws IOException {
        counterFile.seek(0);
        counterFile.write(ByteBuffer.allocate(Integer.BYTES)
                .putInt(Integer.reverseBytes(value))
                .array());
    }

    private static String[] createArguments(String command, Path tree) {
        return new String[] {command, "--url", cluster.nodes().getSqlUrl(0), "--table", "t", tree.toString()};
    }

    private static int runInProcess(String command, Path tree) {
        return NyalaCommand.createCommandLine().execute(createArguments(command, tree));
    }

    private static int runCommand(String... arguments) throws IOException {
        commandProcess
                .outputWriter(UTF_8)
                .append(String.join("\t", arguments))
                .append('\n')
                .flush();
        return Integer.parseInt(commandProcess.inputReader(UTF_8).readLine());
    }

    /** The process, and the nodes that it starts, count their calls on sources, uploads, spools and exports. */
    private static Process startCommandProcess() throws IOException {
        ProcessBuilder builder = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xlog:disable",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        CommandLoop.class.getName())
                .redirectError(root.resolve("commands.log").toFile());
        builder.environment()
                .putAll(Map.of(
                        "LD_PRELOAD", root.resolve("faults.so").toString(),
                        "FAULT_COUNTER_FILE", root.resolve("counter").toString(),
                        "FAULT_PATH_PATTERN",
                                root + "/@(input|output|cluster/@(import|data/*/files/temporary|data/*/spill))*"));
        return builder.start();
    }
}
