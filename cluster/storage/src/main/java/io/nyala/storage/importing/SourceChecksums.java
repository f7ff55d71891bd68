package io.nyala.storage.importing;

import io.nyala.storage.local.BlockChecksums;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The checksums of one tree's files by SourceVersion, so that a listing reads only the files that may have changed
 * since the previous one. Thread-safe.
 */
final class SourceChecksums {
    private static final Logger LOG = LoggerFactory.getLogger(SourceChecksums.class);
    private static final int FORMAT_VERSION = 2;
    private static final int ENTRY_BYTES = 2 * Long.BYTES + Integer.BYTES;

    /** As in ImportEntry. */
    record Checksums(int checksum, long digest) {}

    @FunctionalInterface
    interface ChecksumFunction {
        Checksums computeChecksums(Path source) throws IOException;
    }

    private final InstantSource clock;
    private final Long2ObjectMap<Checksums> previousChecksums = new Long2ObjectOpenHashMap<>();
    private final Map<Long, Checksums> checksums = new ConcurrentHashMap<>();
    private final Set<Long> recentlyChangedKeys = ConcurrentHashMap.newKeySet();

    SourceChecksums(InstantSource clock) {
        this.clock = clock;
    }

    static String getCacheFileName(String treePath) {
        return HexFormat.of().toHexDigits(SourceVersion.hashText(treePath));
    }

    /** Ignores a cacheFile that is missing, damaged or of another format version. */
    void loadChecksums(Path cacheFile) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(Files.exists(cacheFile) ? Files.readAllBytes(cacheFile) : new byte[0]);
        int contentLength = buffer.limit() - Integer.BYTES;
        if (contentLength % ENTRY_BYTES == Integer.BYTES
                && buffer.getInt() == FORMAT_VERSION
                && buffer.getInt(contentLength) == BlockChecksums.computeChecksum(buffer.array(), 0, contentLength)) {
            while (buffer.position() < contentLength) {
                previousChecksums.put(buffer.getLong(), new Checksums(buffer.getInt(), buffer.getLong()));
            }
        }
    }

    Checksums getChecksums(Path source, ChecksumFunction function) throws IOException {
        SourceVersion version = SourceVersion.readFrom(source);
        long key = version.key();
        if (!version.isSettled(clock.instant())) {
            recentlyChangedKeys.add(key);
        }
        Checksums value = checksums.get(key);
        if (value == null) {
            value = previousChecksums.containsKey(key) ? previousChecksums.get(key) : function.computeChecksums(source);
            checksums.put(key, value);
        }
        return value;
    }

    /** Saves the results of getChecksums. The file is only a cache, so it is neither fsynced nor replaced atomically. */
    void saveChecksums(Path cacheFile) {
        checksums.keySet().removeAll(recentlyChangedKeys);
        ByteBuffer buffer = ByteBuffer.allocate(checksums.size() * ENTRY_BYTES + 2 * Integer.BYTES)
                .putInt(FORMAT_VERSION);
        checksums.forEach(
                (key, value) -> buffer.putLong(key).putInt(value.checksum).putLong(value.digest));
        buffer.putInt(BlockChecksums.computeChecksum(buffer.array(), 0, buffer.position()));
        try {
            Files.write(cacheFile, buffer.array());
        } catch (IOException e) {
            LOG.warn("Could not save the checksums of imported files in {}: {}", cacheFile, e.toString());
        }
    }
}
