package io.nyala.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.daemon.config.NodeRole;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DaemonCommandTest {
    /** Picocli takes a description as a format string, and warns on System.err if it is none. */
    @Test
    void helpPrintsNoWarning() {
        PrintStream errorOutput = System.err;
        ByteArrayOutputStream warnings = new ByteArrayOutputStream();
        System.setErr(new PrintStream(warnings, true, StandardCharsets.UTF_8));
        try {
            for (NodeRole role : NodeRole.values()) {
                assertThat(new CommandLine(DaemonCommand.createSpec(role)).getUsageMessage())
                        .contains("--config")
                        .doesNotContain("%%");
            }
        } finally {
            System.setErr(errorOutput);
        }
        assertThat(warnings.toString(StandardCharsets.UTF_8)).isEmpty();
    }
}
