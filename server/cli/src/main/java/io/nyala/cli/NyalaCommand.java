package io.nyala.cli;

import io.nyala.cli.backup.BackupCommand;
import io.nyala.cli.certificate.CertificateCommand;
import io.nyala.cli.cluster.ClusterCommand;
import io.nyala.cli.demo.DemoCommand;
import io.nyala.cli.export.ExportCommand;
import io.nyala.cli.load.LoadCommand;
import io.nyala.cli.sql.SqlCommand;
import io.nyala.common.LocalPaths;
import io.nyala.common.NyalaException;
import io.nyala.common.Release;
import io.nyala.daemon.config.NodeRole;
import io.nyala.metadata.format.FeatureLevel;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The nyala command. */
@Command(
        name = "nyala",
        description = "A distributed SQL engine for interactive analysis.",
        mixinStandardHelpOptions = true,
        version = "nyala " + Release.VERSION + ", feature level " + FeatureLevel.SUPPORTED,
        scope = CommandLine.ScopeType.INHERIT,
        subcommands = {
            DemoCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            RecoverCommand.class,
            SqlCommand.class,
            LoadCommand.class,
            ExportCommand.class,
            CertificateCommand.class,
            BackupCommand.class
        })
public final class NyalaCommand {
    private NyalaCommand() {}

    public static void main(String[] arguments) {
        // The JVM puts U+FFFD for the bytes that the locale's encoding does not allow.
        if (Arrays.stream(arguments).anyMatch(argument -> argument.indexOf('\uFFFD') >= 0)) {
            System.err.println("error: an argument is not valid text in the locale's encoding, "
                    + System.getProperty("native.encoding"));
            System.exit(CommandLine.ExitCode.USAGE);
        }
        CommandLine commandLine = createCommandLine();
        // Otherwise picocli creates this writer later, and then gives it to every subcommand.
        commandLine.setOut(commandLine.getOut());
        // System.out hides write errors, and replaces the characters that its encoding lacks.
        Writer rowOutput = new OutputStreamWriter(
                new FileOutputStream(FileDescriptor.out), System.out.charset().newEncoder());
        Objects.requireNonNull(commandLine.getSubcommands().get("sql"))
                .setOut(new PrintWriter(new BufferedWriter(rowOutput), true));
        System.exit(commandLine.execute(arguments));
    }

    public static CommandLine createCommandLine() {
        CommandLine commandLine = new CommandLine(new NyalaCommand());
        for (NodeRole role : NodeRole.values()) {
            commandLine.addSubcommand(DaemonCommand.createSpec(role));
        }
        return commandLine
                .registerConverter(Path.class, NyalaCommand::convertPath)
                .setExpandAtFiles(false)
                .setUsageHelpAutoWidth(true)
                .setExecutionExceptionHandler((error, failedCommand, _) -> reportError(error, failedCommand.getErr()));
    }

    private static Path convertPath(String text) {
        try {
            return LocalPaths.parsePath(text);
        } catch (NyalaException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    /** Prints one line for a mistake of the user or a failure of the environment, and a stack trace only for a bug. */
    private static int reportError(Exception error, PrintWriter output) throws Exception {
        switch (error) {
            case NyalaException exception -> {
                output.println("error: " + exception.getMessage());
                Optional.ofNullable(exception.getHint()).ifPresent(hint -> output.println("hint: " + hint));
            }
            case SQLException exception -> output.println("error: " + exception.getMessage());
            case IOException exception -> output.println("error: " + exception);
            case UncheckedIOException exception -> output.println("error: " + exception.getCause());
            default -> throw error;
        }
        return 1;
    }
}
