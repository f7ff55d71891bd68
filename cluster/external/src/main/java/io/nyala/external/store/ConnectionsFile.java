package io.nyala.external.store;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The endpoints and credentials of external-connections-file. Edits apply within a second. Thread-safe. */
public final class ConnectionsFile {
    private static final long RELOAD_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Content(Properties properties, long readNanos) {}

    private final @Nullable Path path;
    private volatile @Nullable Content content;

    public ConnectionsFile(@Nullable Path path) {
        this.path = path;
    }

    /** Blocks. Returns the entries whose key starts with prefix, by the rest of the key. */
    public Map<String, String> readSection(String prefix) {
        Content current = content;
        if (current == null || System.nanoTime() - current.readNanos > RELOAD_NANOS) {
            current = new Content(readProperties(), System.nanoTime());
            content = current;
        }
        Map<String, String> section = new HashMap<>();
        for (String key : current.properties.stringPropertyNames()) {
            if (key.startsWith(prefix)) {
                section.put(
                        key.substring(prefix.length()),
                        current.properties.getProperty(key).strip());
            }
        }
        return section;
    }

    public static NyalaException createMissingKeyError(String key) {
        return new NyalaException(SqlState.CONFIG_FILE_ERROR, "external-connections-file does not set " + key);
    }

    private Properties readProperties() {
        Properties properties = new Properties();
        if (path != null) {
            try (Reader reader = Files.newBufferedReader(path)) {
                properties.load(reader);
            } catch (IOException | IllegalArgumentException e) {
                throw new NyalaException(
                        SqlState.CONFIG_FILE_ERROR, "could not read external-connections-file: " + e, e);
            }
        }
        return properties;
    }
}
