package io.nyala.topic;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.nyala.topic.proto.TopicUpdate;
import org.jspecify.annotations.Nullable;

/** Encodes the update that follows a cursor, once for all consecutive subscribers at that cursor. Confined to the control loop. */
final class UpdateEncoder {
    private static final int BATCH_BYTES = 64 << 10;

    /** A TopicUpdate without its subscription id, which leads to endVersion of epoch. */
    @SuppressWarnings("ArrayRecordComponent")
    record EncodedUpdate(long epoch, long endVersion, byte[] bytes) {
        /** Protocol Buffers merges concatenated messages. */
        ByteBuf createPayload(int subscriptionId) {
            return Unpooled.wrappedBuffer(
                    TopicUpdate.newBuilder()
                            .setSubscriptionId(subscriptionId)
                            .build()
                            .toByteArray(),
                    bytes);
        }
    }

    private record CacheKey(long epoch, long version, long sourceEpoch, long sourceVersion) {}

    private final TopicSource source;
    private @Nullable CacheKey cachedKey;
    private @Nullable EncodedUpdate cachedUpdate;

    UpdateEncoder(TopicSource source) {
        this.source = source;
    }

    EncodedUpdate encodeUpdate(long epoch, long version) {
        CacheKey key =
                new CacheKey(epoch, version, source.getEpoch(), source.getLog().getLastVersion());
        if (cachedUpdate == null || !key.equals(cachedKey)) {
            TopicUpdate update = buildUpdate(epoch, version);
            cachedUpdate = new EncodedUpdate(
                    update.getEpoch(), update.getVersion() + update.getDeltasCount(), update.toByteArray());
            cachedKey = key;
        }
        return cachedUpdate;
    }

    /** Call before each pass over subscribers: a snapshot can change, and a log can be replaced, without a new version. */
    void clearCache() {
        cachedUpdate = null;
    }

    TopicUpdate buildUpdate(long epoch, long version) {
        long lastVersion = source.getLog().getLastVersion();
        TopicUpdate.Builder update =
                TopicUpdate.newBuilder().setEpoch(source.getEpoch()).setVersion(version);
        boolean sameEpoch = epoch == update.getEpoch();
        if (sameEpoch && version < lastVersion) {
            update.addAllDeltas(source.getLog().readDeltasAfter(version, BATCH_BYTES));
        }
        if (!sameEpoch || (version < lastVersion && update.getDeltasCount() == 0)) {
            TopicSnapshot snapshot = source.getSnapshot();
            update.setVersion(snapshot.version()).setSnapshot(snapshot.payload());
        }
        return update.setRemainingCount(Math.max(0, lastVersion - update.getVersion() - update.getDeltasCount()))
                .build();
    }
}
