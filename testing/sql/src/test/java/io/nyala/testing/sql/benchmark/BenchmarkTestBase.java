package io.nyala.testing.sql.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.benchmark.BenchmarkCommand;
import io.nyala.cli.NyalaCommand;
import io.nyala.cli.cluster.ClusterDirectory;
import io.nyala.cli.cluster.ClusterLauncher;
import io.nyala.cli.cluster.Ports;
import io.nyala.common.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Runs benchmarks as processes in a temporary directory, whose bin scripts use the test's class path instead of a build. */
abstract class BenchmarkTestBase {
    private static final int MAX_NODE_COUNT = 14;
    private static final int TIMEOUT_MINUTES = 15;

    @TempDir
    Path directory;

    @AutoClose
    final PortReservation ports = Ports.reserveNodePorts(MAX_NODE_COUNT);

    @BeforeEach
    void writeScripts() throws IOException {
        Files.createDirectories(directory.resolve("bin"));
        writeScript("benchmark", "", BenchmarkCommand.class);
        writeScript(
                "nyala",
                "[ \"$2\" != start ] || set -- \"$@\" --set=warm-up-rounds=0 --set=parent-pid="
                        + ProcessHandle.current().pid(),
                NyalaCommand.class);
    }

    @AfterEach
    void killCluster() throws IOException, InterruptedException {
        ClusterDirectory cluster = new ClusterDirectory(directory.resolve("cluster"));
        if (cluster.hasCluster()) {
            new ClusterLauncher(cluster).killNodes(cluster.readSpec().nodes());
        }
    }

    String getPortArgument() {
        return " --cluster-argument=--base-port=" + ports.getBasePort();
    }

    String getClusterArguments() {
        return " --cluster-argument=--heap=512m" + getPortArgument();
    }

    /** Returns the output of a run that has exited with status 0. */
    String runBenchmark(String arguments) throws IOException, InterruptedException {
        return runBenchmark(arguments, List.of(0));
    }

    String runBenchmark(String arguments, List<Integer> expectedStatuses) throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(List.of(directory.resolve("bin/benchmark").toString()));
        command.addAll(List.of(arguments.split(" ")));
        Path outputFile = directory.resolve("output");
        Process process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        if (!process.waitFor(TIMEOUT_MINUTES, TimeUnit.MINUTES)) {
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        System.out.println(output);
        assertThat(process.waitFor()).as(output).isIn(expectedStatuses);
        return output;
    }

    private void writeScript(String name, String preamble, Class<?> mainClass) throws IOException {
        Path script = Files.writeString(directory.resolve("bin").resolve(name), """
                #!/bin/sh
                %s
                exec '%s/bin/java' --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \\
                  -XX:TieredStopAtLevel=1 -XX:+UseParallelGC -XX:ParallelGCThreads=2 $NYALA_JAVA_OPTS -Xmx3g \
                  '-Dnyala.home=%s' -Djmh.ignoreLock=true -cp '%s' %s "$@"
                """.formatted(
                        preamble,
                        System.getProperty("java.home"),
                        directory,
                        System.getProperty("java.class.path"),
                        mainClass.getName()));
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwx------"));
    }
}
