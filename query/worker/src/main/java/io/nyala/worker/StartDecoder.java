package io.nyala.worker;

import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.EvaluationContext;
import io.nyala.function.SessionFunctions;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.ScanFile;
import io.nyala.metadata.format.FeatureLevel;
import io.nyala.plan.PlanCodec;
import io.nyala.worker.NodeAssignment.FragmentWork;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.proto.FragmentSpec;
import io.nyala.worker.proto.ScanSpec;
import io.nyala.worker.proto.StartRequest;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads a start message. Nothing here consults this node's metadata, so a fragment sees only its query's snapshot. */
public final class StartDecoder {
    private StartDecoder() {}

    static NodeAssignment decodeStart(StartRequest start, String localName) {
        List<FragmentWork> fragments = new ArrayList<>();
        for (int fragmentId : start.getAssignedFragmentIdsList()) {
            FragmentSpec spec = start.getFragments(fragmentId);
            List<Endpoint> receivers =
                    spec.getReceiversList().stream().map(Endpoint::of).toList();
            fragments.add(
                    new FragmentWork(PlanCodec.decodeFragment(spec.getPlan()), receivers, spec.getIsReplaceable()));
        }
        Map<Integer, List<ScanSplit>> splits = new HashMap<>();
        start.getScansList().forEach(scan -> splits.put(scan.getScanId(), decodeSplits(scan, localName)));
        EvaluationContext context = new EvaluationContext(
                ZoneId.of(start.getZoneId()),
                start.getTransactionStartMicros(),
                start.getStatementStartMicros(),
                SessionFunctions.UNAVAILABLE);
        return new NodeAssignment(
                start.getAttemptId(),
                start.getQueryId(),
                start.getNodeIndex(),
                start.getNodeCount(),
                context,
                start.getInstancesPerNode(),
                start.getWriteId(),
                start.getValidatesText(),
                start.getIsProfiled(),
                // The output of a backup scan is bounded, so it needs no permit.
                start.hasBackup()
                        ? start.getResources().toBuilder().clearAdmission().build()
                        : start.getResources(),
                start.getFragmentsList().stream()
                        .map(FragmentSpec::getNodeCount)
                        .toList(),
                start.getFragmentsList().stream()
                        .map(spec -> new FileTally(spec.getFileCount(), spec.getFileDigest()))
                        .toList(),
                start.getRoutes(),
                start.hasBackup() ? start.getBackup() : null,
                fragments,
                splits,
                start.getAggregateKeysMap());
    }

    public static ScanSplit createSplit(
            ScanFile file, ColumnMapping mapping, List<String> workerNames, String localName) {
        return new ScanSplit(file, mapping, workerNames.contains(localName) ? List.of() : workerNames);
    }

    private static List<ScanSplit> decodeSplits(ScanSpec scan, String localName) {
        if (!scan.getUntaggedFiles().isEmpty()) {
            throw new NyalaException(SqlState.CANNOT_CONNECT_NOW, FeatureLevel.FULL_STOP_HINT);
        }
        Map<Integer, ColumnMapping> mappings = new HashMap<>();
        scan.getMappingsMap()
                .forEach((mappingId, spec) -> mappings.put(mappingId, new ColumnMapping(spec.getNamesByColumnIdMap())));
        List<ScanSplit> splits = new ArrayList<>();
        for (ScanFile file : ScanFileCodec.decodeFiles(scan.getTaggedFiles())) {
            List<String> workerNames = scan.getReplicasCount() == 0
                    ? List.of()
                    : scan.getReplicas(splits.size()).getWorkerNamesList();
            splits.add(createSplit(
                            file, Objects.requireNonNull(mappings.get(file.columnMappingId())), workerNames, localName)
                    .withVectorHolders(
                            setId -> scan.getVectorReplicasOrThrow(setId).getWorkerNamesList()));
        }
        return splits;
    }
}
