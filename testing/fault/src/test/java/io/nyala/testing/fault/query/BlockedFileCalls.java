package io.nyala.testing.fault.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import io.nyala.testing.harness.LocalCluster;
import java.nio.file.Path;
import java.util.List;

/** Runs workers with the LD_PRELOAD library block_file_write.c. */
public final class BlockedFileCalls {
    private BlockedFileCalls() {}

    /** Restarts all workers, because a worker that restarts alone gets little work. */
    public static void restartWorkers(LocalCluster cluster, Path library, String... startOptions) throws Exception {
        runProcess(new ProcessBuilder(
                "gcc", "-shared", "-fPIC", "-o", library.toString(), "src/test/c/block_file_write.c"));
        cluster.killNodes(cluster.getWorkerNames().toArray(String[]::new));
        ProcessBuilder launcher = new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                NyalaCommand.class.getName(),
                "cluster",
                "start",
                "--dir",
                cluster.getDirectory().getRoot().toString());
        launcher.command().addAll(List.of(startOptions));
        launcher.environment().put("LD_PRELOAD", library.toString());
        runProcess(launcher);
    }

    static void runProcess(ProcessBuilder builder) throws Exception {
        Process process = builder.redirectErrorStream(true).start();
        List<String> outputLines = process.inputReader().lines().toList();
        assertThat(process.waitFor())
                .as("the exit status after %s", outputLines)
                .isZero();
    }
}
