package io.nyala.testing.simulation.metadata;

import io.nyala.catalog.proto.AdoptionStep;
import io.nyala.catalog.proto.CatalogEntry;
import io.nyala.catalog.state.CatalogStore;
import io.nyala.metadata.Change;
import io.nyala.metadata.Operation;
import io.nyala.metadata.blob.Blob;
import io.nyala.metadata.state.MetadataEditor;
import io.nyala.metadata.state.MetadataState;
import io.nyala.metadata.state.StateCodec;
import io.nyala.metadata.statistics.WriteStatistics;
import java.util.List;

/** The disks of another cluster with the same node names, whose epoch, version and term outrank those of any run. */
final class ForeignDisks {
    private static final int EPOCH_COUNT = 200;
    private static final long FOREIGN_ROW = 1_000_000;
    private static final long TERM = Long.MAX_VALUE / 2;
    private static final MetadataState IDENTIFIED_STATE = createState(true);
    private static final MetadataState UNIDENTIFIED_STATE = createState(false);

    private ForeignDisks() {}

    /** @param hasClusterId false for a disk that a release without cluster ids has written */
    static SimulatedDisk createWorkerDisk(boolean hasClusterId) {
        SimulatedDisk disk = new SimulatedDisk();
        disk.replaceState(hasClusterId ? IDENTIFIED_STATE : UNIDENTIFIED_STATE);
        return disk;
    }

    static CatalogDisk createCatalogDisk() {
        return createCatalogDisk(IDENTIFIED_STATE);
    }

    static CatalogDisk createCatalogDiskWithoutId() {
        return createCatalogDisk(UNIDENTIFIED_STATE);
    }

    /** Whether the log of disk begins with the entry of a foreign catalog disk. */
    static boolean hasForeignLog(CatalogDisk disk) {
        return !disk.entries.isEmpty() && disk.entries.getFirst().term() == TERM;
    }

    private static CatalogDisk createCatalogDisk(MetadataState state) {
        CatalogDisk disk = new CatalogDisk();
        AdoptionStep.Builder adoption = AdoptionStep.newBuilder().setRoot(StateCodec.encodeRoot(state));
        state.indexBlobs().values().stream().map(Blob::getBytes).forEach(adoption::addBlobs);
        disk.entries.add(new CatalogDisk.Entry(
                TERM,
                CatalogEntry.newBuilder()
                        .setFormatVersion(CatalogStore.ENTRY_FORMAT_VERSION)
                        .setAdoption(adoption)
                        .build()));
        disk.term = TERM;
        disk.incomplete = false;
        disk.witnessNames = state.getWitnessNames();
        disk.clusterId = state.getLineage().getClusterId();
        return disk;
    }

    private static MetadataState createState(boolean hasClusterId) {
        List<String> workerNames = List.of("worker-0", "worker-1", "worker-2");
        MetadataState state = applyChanges(MetadataState.INITIAL, MetadataState.createBootstrapChanges("admin", null));
        for (int epoch = 1; epoch <= EPOCH_COUNT; epoch++) {
            state = applyChanges(
                    state, List.of(hasClusterId ? new Operation.StartEpoch(epoch, false) : new Operation.BeginEpoch()));
        }
        return applyChanges(
                state,
                List.of(
                        new Operation.SetWitnesses(workerNames),
                        RecoveryWorkload.CREATE_TABLE,
                        new Change.AddFiles(
                                RecoveryWorkload.TABLE_ID,
                                List.of(RecoveryWorkload.createFile(1, FOREIGN_ROW, List.of("foreign-worker"))),
                                WriteStatistics.EMPTY),
                        new Operation.RecordCommitId(1)));
    }

    private static MetadataState applyChanges(MetadataState base, List<? extends Change> changes) {
        MetadataEditor editor = new MetadataEditor(base);
        changes.forEach(editor::applyChange);
        return editor.finish().state();
    }
}
