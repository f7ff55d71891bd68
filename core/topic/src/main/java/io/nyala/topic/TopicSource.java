package io.nyala.topic;

import com.google.protobuf.ByteString;
import java.util.List;

/** What a publisher serves; usually backed by a TopicLog. Called on event loops, so it is thread-safe and quick. */
public interface TopicSource {
    /** Identifies the history that versions belong to. A subscriber of another epoch gets a snapshot. */
    long getEpoch();

    long getLastVersion();

    /** Has the contract of TopicLog.readDeltasAfter. */
    List<ByteString> readDeltasAfter(long version, int maxBytes);

    /** The payload may be a mere notice, after which the sink fetches a large state on the BULK lane. */
    TopicSnapshot getSnapshot();
}
