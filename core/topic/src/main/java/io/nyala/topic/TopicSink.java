package io.nyala.topic;

import com.google.protobuf.ByteString;
import io.nyala.rpc.NodeAddress;
import java.util.List;

/**
 * A subscriber's copy of a topic. The subscriber calls it from its apply executor only, one call at a time. If a call
 * throws, the subscriber resumes from getVersion with the next publisher.
 */
public interface TopicSink {
    long getEpoch();

    long getVersion();

    /** Applies deltas in order. The first has version getVersion() + 1, and the list is not empty. */
    void applyDeltas(List<ByteString> deltas);

    /** Replaces the state. Afterwards getVersion() is at least snapshot.version(). The sender is at sourceAddress. */
    void applySnapshot(long epoch, TopicSnapshot snapshot, NodeAddress sourceAddress);
}
