package io.nyala.testing.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;

/** A test script of src/test/browser, which drives Chromium. Its screenshots go to target. */
final class BrowserScript {
    private static final Path MODULE_DIRECTORY = Path.of(System.getProperty("nyala.home"), "testing", "harness");
    private static final Path SCRIPT_DIRECTORY = MODULE_DIRECTORY.resolve("src/test/browser");

    private final String fileName;
    private final Path chromium;

    BrowserScript(String fileName) {
        Optional<Path> executable = Arrays.stream(System.getenv("PATH").split(":", -1))
                .map(directory -> Path.of(directory, "chromium"))
                .filter(Files::isExecutable)
                .findFirst();
        Prerequisite.require(
                executable.isPresent() && Files.exists(SCRIPT_DIRECTORY.resolve("node_modules")),
                "bin/test installs the browser");
        this.fileName = fileName;
        chromium = executable.orElseThrow();
    }

    void runScript(LocalCluster cluster, Map<String, String> environment) throws Exception {
        ProcessBuilder builder = new ProcessBuilder("node", "--test", fileName)
                .directory(SCRIPT_DIRECTORY.toFile())
                .redirectErrorStream(true);
        builder.environment().putAll(environment);
        builder.environment()
                .putAll(Map.of(
                        "CHROMIUM", chromium.toString(),
                        "WORKER_URL", new WebClient(cluster).getUrl("worker-1"),
                        "CATALOG_PID",
                                Long.toString(cluster.findProcess("catalog-1")
                                        .orElseThrow()
                                        .pid()),
                        "ADMIN_PASSWORD", cluster.getAdminPassword(),
                        "SCREENSHOT_DIRECTORY",
                                MODULE_DIRECTORY.resolve("target/screenshots").toString()));
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }
}
