package io.nyala.cli.sql;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Shows the elapsed time of a statement that runs for longer than half a second. */
final class ProgressLine {
    private static final Duration INITIAL_DELAY = Duration.ofMillis(500);
    private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintWriter output;
    private final long startNanos = System.nanoTime();

    @GuardedBy("this")
    private boolean isVisible;

    @GuardedBy("this")
    private boolean isStopped;

    private ProgressLine(PrintWriter output) {
        this.output = output;
    }

    static ProgressLine start(PrintWriter output) {
        ProgressLine line = new ProgressLine(output);
        line.scheduleRefresh(INITIAL_DELAY);
        return line;
    }

    double getElapsedSeconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }

    /** Erases the line. Later calls do nothing. */
    synchronized void stop() {
        isStopped = true;
        if (isVisible) {
            output.print(CLEAR_LINE);
            isVisible = false;
        }
    }

    private void scheduleRefresh(Duration delay) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS)
                .execute(this::refreshLine);
    }

    private synchronized void refreshLine() {
        if (!isStopped) {
            isVisible = true;
            output.printf(
                    Locale.ROOT, "%sRunning for %.1f s. Press Ctrl-C to cancel.", CLEAR_LINE, getElapsedSeconds());
            output.flush();
            scheduleRefresh(REFRESH_INTERVAL);
        }
    }
}
