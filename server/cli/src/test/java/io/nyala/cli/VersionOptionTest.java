package io.nyala.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.nyala.common.Release;
import io.nyala.metadata.format.FeatureLevel;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class VersionOptionTest {
    @Test
    void printsTheSupportedFeatureLevel() {
        StringWriter output = new StringWriter();

        NyalaCommand.createCommandLine().setOut(new PrintWriter(output)).execute("--version");

        assertThat(output.toString())
                .isEqualToIgnoringNewLines("nyala " + Release.VERSION + ", feature level " + FeatureLevel.SUPPORTED);
        assertThat(Path.of("pom.xml")).content().contains("<version>" + Release.VERSION);
    }
}
