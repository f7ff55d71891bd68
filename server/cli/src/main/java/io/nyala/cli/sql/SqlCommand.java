package io.nyala.cli.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.nyala.cli.connection.ConnectionOptions;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.coordinator.Coordinator;
import java.io.BufferedOutputStream;
import java.io.Console;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** nyala sql. */
@Command(name = "sql", description = "Runs SQL from -c, -f or standard input, or opens an interactive shell.")
public final class SqlCommand implements Callable<Integer> {
    @Mixin
    private final ConnectionOptions connectionOptions = new ConnectionOptions();

    @Option(
            names = {"-c", "--command"},
            paramLabel = "SQL",
            description = "Statements to run. Stops at the first error.")
    private @Nullable String sql;

    @Option(
            names = {"-f", "--file"},
            paramLabel = "FILE",
            description = "A file of statements to run. Stops at the first error.")
    private @Nullable Path scriptFile;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            converter = OutputFormat.Converter.class,
            description = "aligned (the default), csv or json.")
    private OutputFormat format = OutputFormat.ALIGNED;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException, SQLException {
        if (sql != null && scriptFile != null) {
            throw new NyalaException(SqlState.INVALID_PARAMETER_VALUE, "-c and -f cannot be used together");
        }
        String script = scriptFile != null ? decodeScript(Files.readAllBytes(scriptFile), scriptFile.toString()) : sql;
        try (Connection connection = connectionOptions.openConnection(Coordinator.SHELL_APPLICATION_NAME)) {
            if (script == null
                    && Optional.ofNullable(System.console())
                            .filter(Console::isTerminal)
                            .isPresent()) {
                try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
                    return new InteractiveShell(connection, terminal, format).runLoop();
                }
            }
            PrintWriter output = requireNonNull(spec).commandLine().getOut();
            StatementRunner runner = new StatementRunner(
                    connection,
                    output,
                    new BufferedOutputStream(new FileOutputStream(FileDescriptor.out)),
                    spec.commandLine().getErr(),
                    format);
            return runner.runScript(script != null ? script : decodeScript(System.in.readAllBytes(), "standard input"))
                    ? 0
                    : 1;
        }
    }

    private static String decodeScript(byte[] bytes, String sourceName) {
        ByteBuffer input = ByteBuffer.wrap(bytes);
        try {
            return UTF_8.newDecoder().decode(input).toString().replaceFirst("^\\uFEFF", "");
        } catch (CharacterCodingException e) {
            long lineNumber = 1
                    + IntStream.range(0, input.position())
                            .filter(index -> bytes[index] == '\n')
                            .count();
            throw new NyalaException(
                            SqlState.CHARACTER_NOT_IN_REPERTOIRE,
                            "line %d of %s is not valid UTF-8".formatted(lineNumber, sourceName),
                            e)
                    .withHint("Convert the script, for example with iconv -f windows-1252 -t UTF-8.");
        }
    }
}
