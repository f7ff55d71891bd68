package io.nyala.testing.fault.history;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Records histories and checks them against the promises. The exit status is 1 if a promise is violated. */
@Command(name = "history-check", mixinStandardHelpOptions = true, scope = CommandLine.ScopeType.INHERIT)
public final class HistoryCommand {
    /** A worker that has lost power does not close its connections, so the clients must time out. */
    private static final Duration EXTERNAL_STATEMENT_TIMEOUT = Duration.ofSeconds(30);

    private HistoryCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HistoryCommand()).execute(arguments));
    }

    @Command(name = "local", description = "Starts a cluster, and runs the clients under a seeded fault schedule.")
    int runLocal(
            @Option(names = "--seconds", paramLabel = "SECONDS", required = true) int seconds,
            @Option(names = "--seed", paramLabel = "SEED", required = true) long seed,
            @Option(names = "--dir", paramLabel = "DIRECTORY", required = true, description = "A new directory.")
                    Path directory,
            @Option(
                            names = "--faults",
                            paramLabel = "KIND",
                            split = ",",
                            description = "Default: ${COMPLETION-CANDIDATES}.")
                    @Nullable
                    List<FaultKind> kinds,
            @Option(
                            names = "--mode",
                            paramLabel = "MODE",
                            defaultValue = "SINGLE",
                            description = "One of ${COMPLETION-CANDIDATES}.")
                    ScheduleMode mode,
            @Option(
                            names = "--workers",
                            paramLabel = "COUNT",
                            defaultValue = "5",
                            description = "At least 3. Default: 5.")
                    int workerCount,
            @Option(
                            names = "--set",
                            paramLabel = "KEY=VALUE",
                            description = "A setting for every node. spill-threshold=16k forces spilling.")
                    @Nullable
                    Map<String, String> settings)
            throws IOException, SQLException, InterruptedException {
        List<FaultKind> selectedKinds = kinds == null ? List.of(FaultKind.values()) : kinds;
        return checkHistory(new LocalRun(
                        directory,
                        seed,
                        Duration.ofSeconds(seconds),
                        selectedKinds,
                        mode,
                        workerCount,
                        settings == null ? Map.of() : settings)
                .recordHistory());
    }

    @Command(name = "external", description = "Runs the clients against a cluster whose faults come from outside.")
    int runExternal(
            @Option(names = "--seconds", paramLabel = "SECONDS", required = true) int seconds,
            @Option(names = "--seed", paramLabel = "SEED", required = true, description = "Must be new to the cluster.")
                    long seed,
            @Option(names = "--history", paramLabel = "FILE", required = true, description = "The file to write.")
                    Path file,
            @Parameters(arity = "1..*", paramLabel = "URL", description = "libpq URIs of workers.") List<URI> urls)
            throws IOException, SQLException, InterruptedException {
        try (HistoryFile history = new HistoryFile(file, seed, false)) {
            Workload workload = new Workload(
                    history,
                    urls.stream().map(WorkerUri::createFromUrl).toList(),
                    seed,
                    EXTERNAL_STATEMENT_TIMEOUT,
                    false);
            workload.startClients();
            System.out.println("The clients are running");
            Thread.sleep(Duration.ofSeconds(seconds));
            workload.stopClients();
            workload.runFinalReads(_ -> true);
        }
        return checkHistory(file);
    }

    @Command(name = "check", description = "Checks a recorded history.")
    int checkHistory(@Parameters(paramLabel = "FILE") Path file) throws IOException {
        History history = new History(HistoryFile.readEvents(file));
        List<Violation> violations = history.findViolations();
        System.out.println(Report.formatReport(history, violations));
        return violations.isEmpty() ? 0 : 1;
    }
}
