package io.nyala.storage.transfer;

import io.nyala.metadata.format.FeatureLevel;
import io.nyala.rpc.Connection;
import io.nyala.storage.local.SuspectReplicas;
import io.nyala.storage.proto.ReplicaReport;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/**
 * Tells the subscribers which replicas this worker lacks. After its first report a subscriber receives only changes, so the
 * traffic follows the rate of restoration, and not the size of a lost disk. Confined to the control loop.
 */
final class ReportPublisher {
    /** Bounds the size of a message, and the changes that one publication sends. */
    static final int MAX_MESSAGE_FILE_COUNT = 8192;

    /** A worker with more suspect replicas confirms none, which bounds their memory on each subscriber. */
    private static final int MAX_SUSPECT_COUNT = 1 << 18;

    private final SuspectReplicas suspects;

    /** A send may close its connection, which then leaves this set during the iteration. */
    private final Set<Connection> subscribers = ConcurrentHashMap.newKeySet();

    private final LongSet publishedIds = new LongOpenHashSet();
    private ReplicaReport publishedHeader = ReplicaReport.newBuilder()
            .setSupportedFeatureLevel(FeatureLevel.SUPPORTED)
            .build();

    ReportPublisher(SuspectReplicas suspects) {
        this.suspects = suspects;
    }

    void addSubscriber(Connection subscriber) {
        if (subscribers.add(subscriber)) {
            subscriber.addCloseListener(_ -> subscribers.remove(subscriber));
        }
        if (publishedIds.isEmpty()) {
            subscriber.send(ClusterServices.REPORT_MESSAGE, publishedHeader);
            return;
        }
        List<List<Long>> chunks = publishedIds
                .longStream()
                .boxed()
                .gather(Gatherers.windowFixed(MAX_MESSAGE_FILE_COUNT))
                .toList();
        for (int index = 0; index < chunks.size(); index++) {
            subscriber.send(
                    ClusterServices.REPORT_MESSAGE,
                    publishedHeader.toBuilder()
                            .setIsComplete(publishedHeader.getIsComplete() && index == chunks.size() - 1)
                            .setIsDelta(index > 0)
                            .addAllSuspectFileIds(chunks.get(index))
                            .build());
        }
    }

    /** @param state a report without file ids */
    void publishChanges(ReplicaReport state) {
        boolean hasTooManySuspects = suspects.getFileCount() > MAX_SUSPECT_COUNT;
        List<Long> changedIds = hasTooManySuspects ? List.of() : suspects.takeChangedIds(MAX_MESSAGE_FILE_COUNT);
        ReplicaReport header = state.toBuilder()
                .setSupportedFeatureLevel(FeatureLevel.SUPPORTED)
                .setIsComplete(
                        state.getIsComplete() && !hasTooManySuspects && changedIds.size() < MAX_MESSAGE_FILE_COUNT)
                .build();

        if (changedIds.isEmpty() && header.equals(publishedHeader)) {
            return;
        }
        publishedHeader = header;
        ReplicaReport delta = applyChanges(changedIds);
        subscribers.forEach(subscriber -> subscriber.send(ClusterServices.REPORT_MESSAGE, delta));
    }

    private ReplicaReport applyChanges(List<Long> changedIds) {
        ReplicaReport.Builder delta = publishedHeader.toBuilder().setIsDelta(true);
        for (long fileId : changedIds) {
            if (suspects.containsFile(fileId)) {
                publishedIds.add(fileId);
                delta.addSuspectFileIds(fileId);
            } else {
                publishedIds.remove(fileId);
                delta.addRestoredFileIds(fileId);
            }
        }
        return delta.build();
    }
}
