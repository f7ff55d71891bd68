package io.nyala.topic;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The recent deltas of a topic, each encoded once and shared by all subscribers. Delta n leads from version n - 1 to
 * version n. Thread-safe.
 */
public final class TopicLog {
    private final long retainedBytes;

    @GuardedBy("this")
    private final NavigableMap<Long, ByteString> deltas = new TreeMap<>();

    @GuardedBy("this")
    private long lastVersion;

    @GuardedBy("this")
    private long sizeBytes;

    /** Creates an empty log at version. It drops the oldest deltas beyond retainedBytes, but never the newest. */
    public TopicLog(long version, long retainedBytes) {
        this.lastVersion = version;
        this.retainedBytes = retainedBytes;
    }

    /** Appends delta and returns its version. */
    public synchronized long appendDelta(ByteString delta) {
        deltas.put(++lastVersion, delta);
        sizeBytes += getRetainedSize(delta);
        while (sizeBytes > retainedBytes && deltas.size() > 1) {
            sizeBytes -= getRetainedSize(deltas.pollFirstEntry().getValue());
        }
        return lastVersion;
    }

    /** Drops all deltas and continues from version. */
    public synchronized void resetTo(long version) {
        deltas.clear();
        sizeBytes = 0;
        lastVersion = version;
    }

    public synchronized long getLastVersion() {
        return lastVersion;
    }

    /**
     * Returns the deltas that follow version, up to and including the one that reaches maxBytes. The list is empty if
     * the log has no delta version + 1.
     */
    public synchronized List<ByteString> readDeltasAfter(long version, int maxBytes) {
        if (!deltas.containsKey(version + 1)) {
            return List.of();
        }
        List<ByteString> result = new ArrayList<>();
        long resultBytes = 0;
        for (ByteString delta : deltas.tailMap(version, false).values()) {
            result.add(delta);
            resultBytes += delta.size();
            if (resultBytes >= maxBytes) {
                break;
            }
        }
        return result;
    }

    /** Includes the map entry and the object headers. */
    private static int getRetainedSize(ByteString delta) {
        return delta.size() + 96;
    }
}
