package io.nyala.daemon;

import io.nyala.common.ErrorKind;
import io.nyala.common.FatalErrors;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.daemon.config.DaemonSetting;
import io.nyala.daemon.config.NodeRole;
import io.nyala.daemon.config.Settings;
import io.nyala.daemon.warmup.BlockingCompilation;
import io.nyala.daemon.warmup.CompilerPriority;
import io.nyala.vector.kernel.KernelSwitch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Runs a Daemon as this process, until SIGTERM or SIGINT. */
public final class DaemonMain {
    /** The exit status of a worker that the operator has removed. FatalErrors.EXIT_STATUS is 3. */
    public static final int REMOVED_EXIT_STATUS = 4;

    private static final int MIN_CARRIER_COUNT = 3;

    private DaemonMain() {}

    /** The launcher's entry point, which loads no command-line parser. The arguments are a role and a file of settings. */
    public static void main(String[] arguments) throws InterruptedException {
        runDaemon(NodeRole.fromLabel(arguments[0]), Path.of(arguments[1]), Map.of());
    }

    /** Never returns. The process exits with status 1 if the node cannot start. */
    public static void runDaemon(NodeRole role, @Nullable Path configFile, Map<String, String> flags)
            throws InterruptedException {
        // File I/O holds a virtual thread's carrier, so on one core a scrub would delay every start message.
        System.getProperties()
                .putIfAbsent(
                        "jdk.virtualThreadScheduler.parallelism",
                        Integer.toString(
                                Math.max(MIN_CARRIER_COUNT, Runtime.getRuntime().availableProcessors())));
        try {
            Settings settings = Settings.load(role, configFile, flags);
            configureLogging(settings.getValue(DaemonSetting.LOG_LEVEL));
            if (CompilerPriority.IS_ENABLED) {
                BlockingCompilation.enableBlocking();
            }
            FatalErrors.enableExit();
            HeapWatchdog.startWatching(HeapWatchdog.WINDOW);
            settings.findValue(DaemonSetting.PARENT_PID).ifPresent(DaemonMain::haltAfterProcess);
            Daemon daemon = new Daemon(settings);
            Runtime.getRuntime().addShutdownHook(new Thread(daemon::closeBeforeExit, "shutdown"));
            daemon.start();
            if (role == NodeRole.WORKER) {
                // Not in Daemon, which the training run of the AOT cache starts too.
                KernelSwitch.startActivation();
            }
            daemon.awaitRemoval();
            System.exit(REMOVED_EXIT_STATUS);
        } catch (IOException | RuntimeException | Error e) {
            NyalaException error = e instanceof IOException
                    ? new NyalaException(SqlState.IO_ERROR, e.toString())
                    : NyalaException.from(e);
            if (error.hasKind(ErrorKind.BUG)) {
                LoggerFactory.getLogger(DaemonMain.class).error("Cannot start", e);
            }
            System.err.println(
                    "error: " + error.getMessage() + (error.getHint() == null ? "" : "\nhint: " + error.getHint()));
            Runtime.getRuntime().halt(1);
        }
    }

    /** Must run before the first logger is created. Properties given to the JVM take precedence. */
    public static void configureLogging(String level) {
        Map.of(
                        "defaultLogLevel",
                        level.equals("error") ? level : "warn",
                        "log.io.nyala",
                        level,
                        "log.org.apache.ratis.server.leader.LogAppender",
                        "error",
                        "showDateTime",
                        "true",
                        "dateTimeFormat",
                        "yyyy-MM-dd'T'HH:mm:ss.SSSXXX",
                        "showShortLogName",
                        "true",
                        "showThreadName",
                        "false")
                .forEach((key, value) -> System.getProperties().putIfAbsent("org.slf4j.simpleLogger." + key, value));
    }

    private static void haltAfterProcess(int pid) {
        ProcessHandle.of(pid)
                .map(ProcessHandle::onExit)
                .orElse(CompletableFuture.completedFuture(null))
                .thenRun(() -> Runtime.getRuntime().halt(1));
    }
}
