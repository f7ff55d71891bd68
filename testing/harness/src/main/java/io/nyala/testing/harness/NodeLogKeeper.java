package io.nyala.testing.harness;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.opentest4j.TestAbortedException;

/** Copies the nodes' logs to target/node-logs when a test fails, before JUnit deletes their directories. */
public final class NodeLogKeeper implements AfterTestExecutionCallback {
    private static final Set<Path> LOG_DIRECTORIES = ConcurrentHashMap.newKeySet();

    static void addLogDirectory(Path directory) {
        LOG_DIRECTORIES.add(directory);
    }

    @Override
    public void afterTestExecution(ExtensionContext context) throws IOException {
        if (context.getExecutionException()
                .filter(error -> !(error instanceof TestAbortedException))
                .isPresent()) {
            copyLogs(
                    Path.of("target", "node-logs"),
                    context.getRequiredTestClass().getSimpleName() + "."
                            + context.getRequiredTestMethod().getName());
        }
    }

    /** Creates one directory in outputDirectory for each cluster whose files still exist. */
    private static void copyLogs(Path outputDirectory, String testName) throws IOException {
        LOG_DIRECTORIES.removeIf(directory -> !Files.isDirectory(directory));
        for (Path directory : LOG_DIRECTORIES) {
            Path copy = Files.createTempDirectory(Files.createDirectories(outputDirectory), testName + "-");
            try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "*.log*")) {
                for (Path log : logs) {
                    Files.copy(log, copy.resolve(log.getFileName()));
                }
            }
        }
    }
}
