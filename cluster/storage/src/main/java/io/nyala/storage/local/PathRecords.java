package io.nyala.storage.local;

import io.nyala.common.VersionedFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file in the data directory with one line of text for each storage directory. Thread-safe. */
final class PathRecords {
    private static final Logger LOG = LoggerFactory.getLogger(PathRecords.class);
    private static final VersionedFile FORMAT = new VersionedFile(1);

    private final Path file;
    private final Map<Path, String> valuesByPath = new ConcurrentHashMap<>();

    /** Reads file, and forgets the directories that are not in paths. */
    PathRecords(Path file, List<Path> paths) throws IOException {
        this.file = file;
        List<String> lines = FORMAT.findContent(file).stream()
                .flatMap(content -> content.body().lines())
                .toList();
        for (int index = 0; index + 1 < lines.size(); index += 2) {
            valuesByPath.put(Path.of(lines.get(index)), lines.get(index + 1));
        }
        if (valuesByPath.keySet().retainAll(paths)) {
            saveValues();
        }
    }

    @Nullable
    String findValue(Path path) {
        return valuesByPath.get(path);
    }

    Set<String> copyValues() {
        return Set.copyOf(valuesByPath.values());
    }

    /** Only logs a write error, since a worker must start on a full disk too. */
    void putValue(Path path, String value) {
        if (!value.equals(valuesByPath.put(path, value))) {
            saveValues();
        }
    }

    private synchronized void saveValues() {
        StringBuilder text = new StringBuilder();
        valuesByPath.forEach((path, value) -> text.append(path + "\n" + value + "\n"));
        try {
            FORMAT.writeBody(file, text.toString());
        } catch (IOException e) {
            LOG.warn("Could not write {}: {}", file, e.toString());
        }
    }
}
