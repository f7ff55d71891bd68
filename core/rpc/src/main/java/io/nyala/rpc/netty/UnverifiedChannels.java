package io.nyala.rpc.netty;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Bounds the memory and the log lines of accepted connections that have not proved the secret. Confined to the control loop. */
final class UnverifiedChannels {
    static final int BASE_CHANNEL_COUNT = 1024;
    private static final Logger LOG = LoggerFactory.getLogger(UnverifiedChannels.class);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SequencedSet<Channel> channels = new LinkedHashSet<>();
    private final IntSupplier controlConnectionCount;
    private volatile boolean isEmpty = true;
    private long lastWarningNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

    /** @param controlConnectionCount raises the limit, since all peers may open their other lanes at once */
    UnverifiedChannels(IntSupplier controlConnectionCount) {
        this.controlConnectionCount = controlConnectionCount;
    }

    /** Closes the oldest channel at the limit. Refusing the newest would let silent connections exclude every peer. */
    void addChannel(Channel channel) {
        channels.add(channel);
        isEmpty = false;
        if (channels.size() > BASE_CHANNEL_COUNT + controlConnectionCount.getAsInt()) {
            channels.removeFirst().close();
        }
    }

    void removeChannel(Channel channel) {
        channels.remove(channel);
        isEmpty = channels.isEmpty();
    }

    /** Thread-safe. */
    boolean isEmpty() {
        return isEmpty;
    }

    void logRefusal(Channel channel) {
        if (System.nanoTime() - lastWarningNanos >= WARNING_INTERVAL_NANOS) {
            lastWarningNanos = System.nanoTime();
            LOG.warn("Refused a connection from {}: it did not prove the cluster secret", channel.remoteAddress());
        }
    }
}
