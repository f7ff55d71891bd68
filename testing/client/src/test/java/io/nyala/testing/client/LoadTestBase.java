package io.nyala.testing.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.cli.NyalaCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;

/** Runs nyala load in this process, into table t of the test's schema unless another is named. */
abstract class LoadTestBase extends ClientTestBase {
    @TempDir
    Path directory;

    /** Returns the file, under directory. */
    Path writeText(String relativePath, String content) throws IOException {
        Path path = directory.resolve(relativePath);
        Files.createDirectories(path.getParent());
        return Files.writeString(path, content);
    }

    /** Returns the command's output. */
    String assertLoadSucceeds(Path path, String... options) {
        ProcessResult result = runLoad(path, options);
        assertThat(result.exitStatus()).as(result.output()).isZero();
        return result.output();
    }

    void assertLoadFails(Path path, String expectedText, String... options) {
        ProcessResult result = runLoad(path, options);
        assertThat(result.output()).contains(expectedText);
        assertThat(result.exitStatus()).isOne();
    }

    ProcessResult runLoad(Path path, String... options) {
        return loadTable("t", path, options);
    }

    ProcessResult loadTable(String tableName, Path path, String... options) {
        return loadTable(cluster.getSqlUrl(1), tableName, path, options);
    }

    ProcessResult loadTable(String url, String tableName, Path path, String... options) {
        List<String> arguments = new ArrayList<>(
                List.of("load", "--url", url, "--table", schemaName + "." + tableName, path.toString()));
        arguments.addAll(List.of(options));
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitStatus = NyalaCommand.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(arguments.toArray(String[]::new));
        return new ProcessResult(exitStatus, output.toString());
    }
}
