package io.nyala.testing.fault.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A history on disk, one JSON object per line, and the clock of its events. */
final class HistoryFile implements AutoCloseable {
    private static final JsonMapper JSON = new JsonMapper();

    private final Writer writer;
    private final long startNanos = System.nanoTime();

    HistoryFile(Path file, long seed, boolean hasFaultRecords) throws IOException {
        writer = Files.newBufferedWriter(file);
        appendEvent(new Event.Header(
                Event.Header.FORMAT_VERSION,
                seed,
                hasFaultRecords,
                Instant.now().toString()));
    }

    static List<Event> readEvents(Path file) throws IOException {
        try (Stream<String> lines = Files.lines(file)) {
            List<Event> events =
                    lines.map(line -> JSON.readValue(line, Event.class)).toList();
            if (events.isEmpty()
                    || !(events.getFirst() instanceof Event.Header header)
                    || header.formatVersion() != Event.Header.FORMAT_VERSION) {
                throw new IOException(file + " is not a history of format version " + Event.Header.FORMAT_VERSION);
            }
            return events;
        }
    }

    long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }

    synchronized void appendEvent(Event event) {
        try {
            writer.write(JSON.writeValueAsString(event) + "\n");
            writer.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        writer.close();
    }
}
