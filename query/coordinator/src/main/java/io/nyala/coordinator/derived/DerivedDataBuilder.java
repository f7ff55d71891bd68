package io.nyala.coordinator.derived;

import com.google.protobuf.ByteString;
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
import io.nyala.storage.derived.DerivedSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;

/** Maintains entries that this worker computes from its files: those of rollups, or the lists of indexes. */
final class DerivedDataBuilder implements BuildLoop.PartBuilder {
    private static final double AUTOMATIC_PROCESSOR_SHARE = 0.1;

    private final DerivedDataService service;
    private final DerivedDataService.Environment environment;
    private final ObjectKind kind;
    private final SharedStore store;
    private final SetMaintainer.Services setServices;
    private final BuildBudget declaredBudget;
    private final BuildBudget automaticBudget;
    private final Map<ByteString, SetMaintainer> maintainersByDigest = new HashMap<>();
    private final Set<ByteString> updatedDigests = new HashSet<>();
    private long listedVersion;
    private BitSet localSetIds = new BitSet();

    DerivedDataBuilder(DerivedDataService service, ObjectKind kind, SharedStore store, long automaticLimitBytes) {
        this.service = service;
        this.environment = service.environment;
        this.kind = kind;
        this.store = store;
        int threadCount = environment.engine().getThreadCount();
        setServices = new SetMaintainer.Services(
                environment.engine(), this::locateSplit, new Semaphore(threadCount, true), service::requestPasses);
        // Above the threads of all short and long builds, so it never delays one.
        declaredBudget = new BuildBudget(2.0 * threadCount + 1, Long.MAX_VALUE, System::nanoTime);
        automaticBudget =
                new BuildBudget(AUTOMATIC_PROCESSOR_SHARE * threadCount, automaticLimitBytes, System::nanoTime);
    }

    @Override
    public List<DerivedStatus> updateObject(MetadataSnapshot snapshot, CatalogObject object) throws IOException {
        if (object.kind() != kind) {
            return List.of();
        } else if (kind == ObjectKind.ROLLUP) {
            RollupCatalog.Derivation derivation = service.getRollups().deriveRollup(snapshot, object);
            Rollup rollup = derivation.rollup();
            return List.of(
                    rollup == null
                            ? DerivedStatus.newBuilder()
                                    .setError(derivation.error())
                                    .build()
                            : updateSet(
                                    snapshot,
                                    object,
                                    new RollupBuilder(RollupLayout.getLayout(rollup.encodedDefinition()))));
        }
        List<DerivedStatus> statuses = new ArrayList<>();
        for (IndexLayout layout : service.getIndexes().getCatalog().listLayouts(snapshot, object)) {
            statuses.add(updateSet(snapshot, object, layout));
        }
        return statuses;
    }

    @Override
    public boolean finishPass() throws IOException {
        maintainersByDigest.forEach((digest, maintainer) -> {
            if (!updatedDigests.contains(digest)) {
                maintainer.cancelBuilds();
            }
        });
        maintainersByDigest.keySet().retainAll(updatedDigests);
        updatedDigests.clear();
        store.retainSets(this, maintainersByDigest.keySet());
        automaticBudget.setUsedBytes(maintainersByDigest.values().stream()
                .filter(maintainer -> maintainer.usesBudget(automaticBudget))
                .mapToLong(maintainer -> maintainer.getStatus().getSizeBytes())
                .sum());
        return maintainersByDigest.values().stream().anyMatch(SetMaintainer::hasBacklog);
    }

    @Override
    public boolean hasRunningBuild() {
        return maintainersByDigest.values().stream().anyMatch(SetMaintainer::hasRunningBuild);
    }

    private DerivedStatus updateSet(MetadataSnapshot snapshot, CatalogObject object, EntryBuilder builder)
            throws IOException {
        updatedDigests.add(builder.getDigest());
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
        DerivedSet set = store.openSet(this, builder.getDigest());
        boolean isAutomatic = builder instanceof RollupBuilder(RollupLayout layout)
                && layout.definition().isAutomatic();
        PairLister pairs = builder instanceof RollupBuilder(RollupLayout layout)
                        && layout.definition().joined() != null
                ? new PairLister(layout)
                : null;
        SourceList sources = isAutomatic || table.isExternal()
                ? new RequestedSources(set, pairs, new LocalSources(builder, pairs))
                : new LocalSources(builder, pairs);
        if (sources instanceof RequestedSources requests) {
            set.setRequestListener(requests);
        } else if (builder instanceof IndexLayout) {
            sources = new IndexListSources(sources, service.getIndexes(), builder.getDigest());
        }
        return new SetMaintainer(builder, set, sources, isAutomatic ? automaticBudget : declaredBudget, setServices);
    }

    /** An attempt to open a replica that is still being restored would report it as lost. */
    private Optional<ScanSplit> locateSplit(ScanSplit split) {
        DataFile file = split.file().getDataFile();
        if (service.isClosed || file.isExternal()) {
            return service.isClosed ? Optional.empty() : Optional.of(split);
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
