package io.nyala.runtime.attempt;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.runtime.schedule.CacheHolders;
import io.nyala.runtime.schedule.ReplicaSets;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Resolves files to their holders in the query's snapshot, which keep them for as long as it is retained. If all of those are
 * dead or removed, it resolves them in the latest metadata. Immutable.
 */
final class HolderResolver implements ReplicaSets {
    private final MetadataSnapshot snapshot;
    private final MetadataSnapshot latest;
    private final MembershipView view;

    /** The sets in latest of the files of lost sets, which a split may have changed. Their keys are the complements of these ids. */
    private final Map<Long, Integer> splitSetIdsByFileId = new HashMap<>();

    /** Created on first use. */
    private volatile @Nullable CacheHolders cacheHolders;

    HolderResolver(QueryRequest request, MembershipView view) {
        this.view = view;
        snapshot = request.snapshot();
        latest = request.latestSnapshot().get();
        if (latest.getVersion() > snapshot.getVersion()
                && latest.getReplicaSets().size() != snapshot.getReplicaSets().size()) {
            findSplitFiles(request);
        }
    }

    @Override
    public int getSetKey(FileCursor file) {
        if (file.isExternal() && file.getFile() instanceof DataFile data) {
            return CacheHolders.getSetKey(data);
        }
        Integer splitSetId = splitSetIdsByFileId.isEmpty() ? null : splitSetIdsByFileId.get(file.getFileId());
        return splitSetId == null ? file.getReplicaSetId() : ~splitSetId;
    }

    @Override
    public List<String> listHolders(int setKey) {
        if (CacheHolders.isSetKey(setKey)) {
            CacheHolders holders = cacheHolders == null ? new CacheHolders(view) : cacheHolders;
            cacheHolders = holders;
            return holders.listHolders(setKey);
        }
        if (setKey < 0) {
            return latest.getReplicaSet(~setKey).workerNames();
        }
        ReplicaSet set = snapshot.getReplicaSet(setKey);
        return (isLost(set) ? latest.getReplicaSet(setKey) : set).workerNames();
    }

    private boolean isLost(ReplicaSet set) {
        for (String name : set.workerNames()) {
            WorkerInfo worker = view.findWorker(name);
            if (worker != null
                    && worker.state() != WorkerState.DEAD
                    && latest.getWorkerLifecycle(name) != WorkerLifecycle.REMOVED) {
                return false;
            }
        }
        // The sets of uncommitted and temporary files have ids that latest lacks, or uses for others.
        return set != ReplicaSet.NONE
                && set.modifiedVersion() <= snapshot.getVersion()
                && set.id() < latest.getReplicaSets().size();
    }

    private void findSplitFiles(QueryRequest request) {
        Map<Integer, Boolean> lossBySetId = new HashMap<>();
        LongSet fileIds = new LongOpenHashSet();
        for (BoundScan scan : request.query().scans()) {
            for (FileCursor file = scan.files().openCursor(); file.advance(); ) {
                if (lossBySetId.computeIfAbsent(
                        file.getReplicaSetId(), setId -> isLost(snapshot.getReplicaSet(setId)))) {
                    fileIds.add(file.getFileId());
                }
            }
        }
        if (fileIds.isEmpty()) {
            return;
        }
        Stream.concat(
                        latest.getTables().flatMap(table -> table.getManifests().stream()),
                        latest.getRetiredManifests().stream())
                .forEach(manifest -> {
                    for (int index = 0; index < manifest.getFileCount(); index++) {
                        if (fileIds.contains(manifest.getFileId(index))) {
                            splitSetIdsByFileId.put(manifest.getFileId(index), manifest.getReplicaSetId(index));
                        }
                    }
                });
    }
}
