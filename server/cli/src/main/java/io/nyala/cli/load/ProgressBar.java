package io.nyala.cli.load;

import java.io.Console;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.input.ProxyInputStream;

/** Shows on a terminal how much of the input has been sent. */
final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;
    private static final long REDRAW_NANOS = 100_000_000;

    private final PrintWriter output;
    private final long totalBytes;
    private final boolean isVisible;
    private final long startNanos = System.nanoTime();
    private long nextDrawNanos = startNanos;
    private long sentBytes;

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again without a terminal.
    ProgressBar(PrintWriter output, long totalBytes) {
        this.output = output;
        this.totalBytes = Math.max(1, totalBytes);
        Console console = System.console();
        isVisible = console != null && console.isTerminal();
    }

    /** Returns a stream whose reads advance the bar. */
    InputStream openFile(Path path) throws IOException {
        return new ProxyInputStream(Files.newInputStream(path)) {
            @Override
            protected void afterRead(int byteCount) {
                addBytes(Math.max(0, byteCount));
            }
        };
    }

    void addBytes(long byteCount) {
        sentBytes += byteCount;
        if (System.nanoTime() - nextDrawNanos >= 0) {
            drawBar();
        }
    }

    @Override
    public void close() {
        if (isVisible) {
            drawBar();
            output.println();
        }
    }

    private void drawBar() {
        nextDrawNanos = System.nanoTime() + REDRAW_NANOS;
        if (isVisible) {
            double fraction = Math.min(1, (double) sentBytes / totalBytes);
            output.printf(
                    "\r[%-" + WIDTH + "s] %3.0f%%  %.1f of %.1f MB, %.1f MB/s ",
                    "#".repeat((int) (fraction * WIDTH)),
                    100 * fraction,
                    sentBytes / 1e6,
                    totalBytes / 1e6,
                    sentBytes * 1e3 / (System.nanoTime() - startNanos));
            output.flush();
        }
    }
}
