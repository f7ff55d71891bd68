package io.nyala.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.OptionSpec;

class PathArgumentTest {
    @ParameterizedTest
    @ValueSource(strings = {"s3://lake/t", "S3A://lake", "file:///data", "dbfs:/data", "jdbc:postgresql://host/db"})
    void everyPathArgumentRefusesAUrl(String url) {
        List<List<String>> commandLines =
                streamCommandLines(NyalaCommand.createCommandLine(), url).toList();
        assertThat(commandLines).contains(List.of("export", url), List.of("backup", "create", url));
        for (List<String> arguments : commandLines) {
            assertThatThrownBy(() -> NyalaCommand.createCommandLine().parseArgs(arguments.toArray(String[]::new)))
                    .as("%s", arguments)
                    .hasMessageContaining("expected a local path; URLs such as");
        }
    }

    @Test
    void aPathMayContainColons() {
        for (String path : List.of("./s3:/lake", "/data/s3://lake", "backup-10:30/a", "at=10:00:00")) {
            assertThat(NyalaCommand.createCommandLine()
                            .parseArgs("load", "--url", "postgresql://localhost", "--table", "t", path)
                            .subcommand()
                            .<Path>matchedPositionalValue(0, Path.of("")))
                    .isEqualTo(Path.of(path));
        }
    }

    /** Returns one command line for each argument of type Path of command and its subcommands. */
    private static Stream<List<String>> streamCommandLines(CommandLine command, String value) {
        return Stream.concat(
                command.getCommandSpec().args().stream()
                        .filter(argument -> List.of(argument.auxiliaryTypes()).contains(Path.class))
                        .map(argument -> argument instanceof OptionSpec option
                                ? List.of(option.longestName(), value)
                                : List.of(value)),
                command.getSubcommands().entrySet().stream()
                        .flatMap(entry -> streamCommandLines(entry.getValue(), value)
                                .map(arguments -> Stream.concat(Stream.of(entry.getKey()), arguments.stream())
                                        .toList())));
    }
}
