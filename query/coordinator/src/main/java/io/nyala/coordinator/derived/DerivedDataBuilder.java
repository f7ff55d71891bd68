package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.coordinator.index.IndexCatalog;
import io.nyala.coordinator.index.IndexServer;
import io.nyala.coordinator.index.LocalShards;
import io.nyala.execution.derived.EntryBuilder;
import io.nyala.execution.index.IndexLayout;
import io.nyala.execution.rollup.RollupBuilder;
import io.nyala.execution.rollup.RollupLayout;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.health.WorkerInfo;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.object.CatalogObject;
import io.nyala.metadata.object.ObjectKind;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.optimizer.Rollup;
import io.nyala.runtime.proto.DerivedStatus;
import io.nyala.runtime.proto.DerivedStatusResponse;
import io.nyala.storage.derived.DerivedSet;
import io.nyala.storage.derived.DerivedStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Builds and deletes this worker's derived data on one thread, following the metadata. Its other methods are thread-safe. */
final class DerivedDataBuilder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DerivedDataBuilder.class);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(1);
    private static final double AUTOMATIC_PROCESSOR_SHARE = 0.1;

    private final DerivedDataService.Environment environment;
    private final RollupCatalog rollups;
    private final IndexCatalog indexes;
    private final LocalShards shards;
    private final DerivedStore store;
    private final BuildBudget declaredBudget;
    private final BuildBudget automaticBudget;
    private final Thread thread = Thread.ofVirtual().name("derived-data").unstarted(this::runPasses);
    private final Semaphore wakeups = new Semaphore(0);
    private final Map<ByteString, SetMaintainer> maintainersByDigest = new HashMap<>();
    private @Nullable Set<ByteString> retainedDigests;
    private long listedVersion;
    private BitSet localSetIds = new BitSet();
    private volatile DerivedStatusResponse statuses = DerivedStatusResponse.getDefaultInstance();
    private volatile boolean isClosed;

    DerivedDataBuilder(
            DerivedDataService.Environment environment,
            RollupCatalog rollups,
            IndexServer indexes,
            DerivedStore store,
            long automaticLimitBytes) {
        int threadCount = environment.engine().getThreadCount();
        declaredBudget = new BuildBudget(threadCount, Long.MAX_VALUE, System::nanoTime);
        automaticBudget =
                new BuildBudget(AUTOMATIC_PROCESSOR_SHARE * threadCount, automaticLimitBytes, System::nanoTime);
        this.indexes = indexes.getCatalog();
        shards = new LocalShards(indexes, store);
        this.environment = environment;
        this.rollups = rollups;
        this.store = store;
    }

    @Nullable
    DerivedSet findSet(ByteString digest) {
        return store.findSet(digest);
    }

    void startThread() {
        thread.start();
    }

    /** Returns the result of the last pass, and starts the next one at once if the metadata has changed since. */
    DerivedStatusResponse pollStatuses() {
        if (statuses.getMetadataVersion()
                != environment.metadata().getSnapshot().getVersion()) {
            wakeups.release();
        }
        return statuses;
    }

    @Override
    public void close() {
        isClosed = true;
        wakeups.release();
    }

    private void runPasses() {
        while (!isClosed) {
            boolean hasPendingFiles = false;
            MetadataSnapshot snapshot = environment.metadata().getSnapshot();
            try {
                // Before its first metadata, a worker would delete everything.
                hasPendingFiles = snapshot.getVersion() > 0 && runPass(snapshot);
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot maintain rollups and indexes: {}", e.toString());
                statuses = DerivedStatusResponse.newBuilder()
                        .setMetadataVersion(snapshot.getVersion())
                        .build();
            }
            try {
                if (!hasPendingFiles && wakeups.tryAcquire(PASS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
                    wakeups.drainPermits();
                }
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    /** Returns whether files are still pending. */
    private boolean runPass(MetadataSnapshot snapshot) throws IOException {
        DerivedStatusResponse.Builder response =
                DerivedStatusResponse.newBuilder().setMetadataVersion(snapshot.getVersion());
        Set<ByteString> digests = new HashSet<>();
        for (CatalogObject object : snapshot.getObjects().getObjectsById().values()) {
            DerivedStatus status = isClosed ? null : updateObject(snapshot, object, digests);
            if (status != null) {
                response.putStatusesByObjectId(object.id(), status);
            }
        }
        digests.addAll(shards.retainShards(digests));
        if (!digests.equals(retainedDigests) && !isClosed) {
            maintainersByDigest.keySet().retainAll(digests);
            retainedDigests = digests;
            store.retainSets(digests);
        }
        statuses = response.build();
        automaticBudget.setUsedBytes(maintainersByDigest.values().stream()
                .filter(maintainer -> maintainer.usesBudget(automaticBudget))
                .mapToLong(maintainer -> maintainer.getStatus().getSizeBytes())
                .sum());
        return shards.takeBacklog() || maintainersByDigest.values().stream().anyMatch(SetMaintainer::hasBacklog);
    }

    /** Returns null if object has no derived data. Otherwise adds its digest to digests. */
    private @Nullable DerivedStatus updateObject(
            MetadataSnapshot snapshot, CatalogObject object, Set<ByteString> digests) {
        try {
            if (object.kind() == ObjectKind.ROLLUP) {
                RollupCatalog.Derivation derivation = rollups.deriveRollup(snapshot, object);
                Rollup rollup = derivation.rollup();
                return rollup == null
                        ? DerivedStatus.newBuilder()
                                .setError(derivation.error())
                                .build()
                        : updateSet(
                                snapshot,
                                object,
                                new RollupBuilder(RollupLayout.getLayout(rollup.encodedDefinition())),
                                digests);
            }
            List<DerivedStatus> parts = new ArrayList<>();
            for (IndexLayout layout : indexes.listLayouts(snapshot, object)) {
                parts.add(updateSet(snapshot, object, layout, digests));
                parts.addAll(shards.updateShards(snapshot, layout));
            }
            return parts.stream().reduce(DerivedDataService::addStatuses).orElse(null);
        } catch (IOException | NyalaException e) {
            return DerivedStatus.newBuilder()
                    .setError("cannot write: " + e.getMessage())
                    .build();
        }
    }

    private DerivedStatus updateSet(
            MetadataSnapshot snapshot, CatalogObject object, EntryBuilder builder, Set<ByteString> digests)
            throws IOException {
        digests.add(builder.getDigest());
        TableMetadata table = snapshot.findTable(object.parentId()).orElseThrow();
        SetMaintainer maintainer = maintainersByDigest.get(builder.getDigest());
        if (maintainer == null) {
            maintainer = createMaintainer(builder, table);
            maintainersByDigest.put(builder.getDigest(), maintainer);
        }
        maintainer.updateEntries(snapshot, table, listLocalSetIds(snapshot));
        return maintainer.getStatus();
    }

    /** No worker holds the files of an external table, so those that read a file cover it. */
    private SetMaintainer createMaintainer(EntryBuilder builder, TableMetadata table) throws IOException {
        DerivedSet set = store.openSet(builder.getDigest());
        boolean isAutomatic = builder instanceof RollupBuilder(RollupLayout layout)
                && layout.definition().isAutomatic();
        PairLister pairs = builder instanceof RollupBuilder(RollupLayout layout)
                        && layout.definition().joined() != null
                ? new PairLister(layout)
                : null;
        SourceList sources =
                isAutomatic || table.isExternal() ? new RequestedSources(set, pairs) : new LocalSources(builder, pairs);
        if (sources instanceof RequestedSources requests) {
            set.setRequestListener(requests);
        }
        return new SetMaintainer(
                builder,
                set,
                sources,
                isAutomatic ? automaticBudget : declaredBudget,
                environment.engine(),
                this::locateSplit);
    }

    /** An attempt to open a replica that is still being restored would report it as lost. */
    private Optional<ScanSplit> locateSplit(ScanSplit split) {
        DataFile file = split.file().getDataFile();
        if (isClosed || file.isExternal()) {
            return isClosed ? Optional.empty() : Optional.of(split);
        }
        WorkerInfo localWorker = environment.membership().getLocalWorker();
        List<String> holderNames = environment
                .metadata()
                .getSnapshot()
                .getReplicaSet(file.replicaSetId())
                .workerNames();
        if (!holderNames.contains(localWorker.name())) {
            return Optional.of(new ScanSplit(file, split.mapping(), holderNames));
        }
        return environment.replicas().isReplicaConfirmed(localWorker, file) ? Optional.of(split) : Optional.empty();
    }

    private BitSet listLocalSetIds(MetadataSnapshot snapshot) {
        if (snapshot.getVersion() != listedVersion) {
            String workerName = environment.transport().getLocalIdentity().name();
            localSetIds = new BitSet();
            snapshot.getReplicaSets().stream()
                    .filter(set -> set.workerNames().contains(workerName))
                    .forEach(set -> localSetIds.set(set.id()));
            listedVersion = snapshot.getVersion();
        }
        return localSetIds;
    }
}
