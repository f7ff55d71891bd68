package io.nyala.coordinator.security;

import io.nyala.health.MembershipView;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.file.DataFile;
import io.nyala.metadata.file.ReplicaSet;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.state.RestoredState;
import io.nyala.optimizer.BoundScan;
import io.nyala.optimizer.partition.PartitionPruner;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.runtime.schedule.ReplicaSets;
import io.nyala.storage.ReplicaStatus;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Fails a statement with a security barrier if it could need a file that is known to be unreadable, whatever the reader's
 * conditions are. Otherwise the error would show whether they match the bounds of that file.
 *
 * @param latest the worker's current metadata, which knows where repair has moved the files
 */
public record UnreadableFiles(MetadataSnapshot latest, MembershipView view, ReplicaStatus replicas) {
    public void checkScans(List<BoundScan> scans, Supplier<PartitionPruner> prunerFactory) {
        Set<String> intactNames = view.getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.DEAD && !replicas.hasDamagedReplicas(worker))
                .map(WorkerInfo::name)
                .collect(Collectors.toSet());
        BitSet setIds = new BitSet();
        int setCount = latest.getReplicaSets().size();
        for (int setId = 0; setId < setCount; setId++) {
            ReplicaSet set = latest.getReplicaSet(setId);
            setIds.set(setId, Collections.disjoint(intactNames, set.workerNames()) && !RestoredState.needsBackup(set));
        }
        if (setIds.isEmpty()) {
            return;
        }
        PartitionPruner pruner = prunerFactory.get();
        for (BoundScan scan : scans) {
            BoundScan.Narrowing narrowing = scan.narrowing();
            ScanSet files = narrowing == null
                    ? scan.files()
                    : pruner.pruneScan(narrowing.plannedScan()).getFiles();
            for (FileCursor file = files.openCursor(); file.advance(); ) {
                if (!file.isExternal()
                        && setIds.get(file.getReplicaSetId())
                        && file.getFile() instanceof DataFile data) {
                    checkFile(data, scan.table());
                }
            }
        }
    }

    private void checkFile(DataFile file, TableMetadata table) {
        List<String> workerNames = latest.getReplicaSet(file.replicaSetId()).workerNames();
        List<WorkerInfo> holders = workerNames.stream()
                .map(view::findWorker)
                .filter(worker -> worker != null && worker.state() != WorkerState.DEAD)
                .toList();
        if (holders.stream().noneMatch(worker -> replicas.isReplicaConfirmed(worker, file))) {
            throw ReplicaSets.createUnavailableError(
                    table.getName(), file, workerNames, holders.size() == workerNames.size());
        }
    }
}
