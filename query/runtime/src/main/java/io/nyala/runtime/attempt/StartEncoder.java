package io.nyala.runtime.attempt;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.nyala.execution.scan.ScanSplit;
import io.nyala.function.EvaluationContext;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.DeletionVector;
import io.nyala.metadata.file.ScanFile;
import io.nyala.optimizer.scan.FileCursor;
import io.nyala.optimizer.scan.ScanSet;
import io.nyala.plan.Fragment;
import io.nyala.plan.PlanCodec;
import io.nyala.plan.PlanNode;
import io.nyala.plan.PlanNode.TableScan;
import io.nyala.plan.PlanTraversal;
import io.nyala.runtime.schedule.Participant;
import io.nyala.runtime.schedule.RelayGroups;
import io.nyala.runtime.schedule.Schedule;
import io.nyala.runtime.schedule.Schedule.ReplicatedFile;
import io.nyala.worker.NodeAssignment;
import io.nyala.worker.NodeAssignment.FragmentWork;
import io.nyala.worker.ScanFileCodec;
import io.nyala.worker.StartDecoder;
import io.nyala.worker.exchange.Endpoint;
import io.nyala.worker.exchange.FileTally;
import io.nyala.worker.proto.BackupSpec;
import io.nyala.worker.proto.FileSpec;
import io.nyala.worker.proto.FragmentSpec;
import io.nyala.worker.proto.MappingSpec;
import io.nyala.worker.proto.RelayGroup;
import io.nyala.worker.proto.RouteSpec;
import io.nyala.worker.proto.ScanSpec;
import io.nyala.worker.proto.StartRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns a schedule into each participant's assignment: an object for the coordinator, and a message for the others. */
final class StartEncoder {
    private final long attemptId;
    private final long writeId;
    private final String queryId;
    private final List<String> suspectNames;
    private final QueryRequest request;
    private final Schedule schedule;
    private final List<Fragment> fragments;
    private final List<List<TableScan>> scansByFragmentId = new ArrayList<>();
    private final List<FileTally> fileTallies = new ArrayList<>();
    private final Map<Integer, TableScan> scansById = new HashMap<>();
    private final Map<List<Integer>, MappingSpec> mappingSpecs = new HashMap<>();
    private final List<RouteEncoder> routeEncoders = new ArrayList<>();
    private final Map<Integer, Map<Participant, RelayGroup>> relayGroupsByFragmentId = new HashMap<>(0);
    private final Map<List<Integer>, byte[]> sharedPartsByFragmentIds = new HashMap<>(2);
    private @Nullable StartRequest completeSharedPart;

    StartEncoder(
            long attemptId,
            long writeId,
            String queryId,
            List<String> suspectNames,
            QueryRequest request,
            Schedule schedule) {
        this.attemptId = attemptId;
        this.writeId = writeId;
        this.queryId = queryId;
        this.suspectNames = suspectNames;
        this.request = request;
        this.schedule = schedule;
        this.fragments = request.query().plan().fragments();
        for (Fragment fragment : fragments) {
            List<TableScan> scans = PlanTraversal.findNodes(fragment.root(), TableScan.class);
            scans.forEach(scan -> scansById.put(scan.scanId(), scan));
            scansByFragmentId.add(scans);
            FileTally tally = FileTally.EMPTY;
            for (TableScan scan : scans) {
                if (!scan.isReplicated()) {
                    tally = addFiles(tally, scan, request.getScheduledFiles(scan.scanId()));
                }
            }
            fileTallies.add(tally);
        }
        schedule.routeTables()
                .forEach((fragmentId, table) ->
                        routeEncoders.add(new RouteEncoder(fragmentId, table, node -> getTally(fragmentId, node))));

        schedule.consumerIds()
                .keySet()
                .forEach(fragmentId ->
                        relayGroupsByFragmentId.put(fragmentId, RelayGroups.assignGroups(schedule, fragmentId)));
        relayGroupsByFragmentId.values().removeIf(Map::isEmpty);
    }

    /** Returns the files that node scans in a fragment, without the replicated ones. */
    FileTally getTally(int fragmentId, Participant node) {
        FileTally tally = FileTally.EMPTY;
        for (TableScan scan : scansByFragmentId.get(fragmentId)) {
            tally = addFiles(tally, scan, node.getFilesByScanId().getOrDefault(scan.scanId(), ScanSet.EMPTY));
        }
        return tally;
    }

    NodeAssignment createLocalAssignment() {
        Participant local = schedule.participants().getFirst();
        Map<Integer, List<ScanSplit>> splits = new HashMap<>();
        local.getFilesByScanId()
                .forEach((scanId, files) -> splits.put(
                        scanId,
                        files.listFiles().stream()
                                .map(file -> new ScanSplit(file, getMapping(scanId, file), local.getSourceNames(file))
                                        .withVectorHolders(this::listHolders))
                                .toList()));
        schedule.replicatedFiles()
                .forEach((scanId, files) -> splits.put(
                        scanId,
                        files.stream()
                                .map(entry -> StartDecoder.createSplit(
                                                entry.file(),
                                                getMapping(scanId, entry.file()),
                                                entry.workerNames(),
                                                local.getWorker().name())
                                        .withVectorHolders(this::listHolders))
                                .toList()));
        return new NodeAssignment(
                attemptId,
                queryId,
                0,
                schedule.participants().size(),
                request.context(),
                request.options().instancesPerNode(),
                writeId,
                writesExternalValues(),
                request.options().isProfiled(),
                request.resources(),
                schedule.nodesByFragmentId().stream().map(List::size).toList(),
                fileTallies,
                encodeRoutes(0),
                null,
                local.getFragmentIds().stream()
                        .map(fragmentId ->
                                new FragmentWork(fragments.get(fragmentId), schedule.getReceivers(fragmentId), false))
                        .toList(),
                splits,
                request.cachedAggregates().keys());
    }

    ByteBuf encodeStart(int nodeIndex) {
        return encodeStart(
                StartRequest.newBuilder().setNodeIndex(nodeIndex),
                schedule.participants().get(nodeIndex));
    }

    /** Encodes the backup scan that member runs for the node nodeIndex. */
    ByteBuf encodeBackup(int nodeIndex, Participant member, BackupSpec backup) {
        return encodeStart(StartRequest.newBuilder().setNodeIndex(nodeIndex).setBackup(backup), member);
    }

    /** A backup scan has the routes of the node that it may replace, since each of its receivers awaits the whole group. */
    private RouteSpec encodeRoutes(int nodeIndex) {
        if (!hasRoutes()) {
            return RouteSpec.getDefaultInstance();
        }
        RouteSpec.Builder routes = RouteSpec.newBuilder();
        Participant node = schedule.participants().get(nodeIndex);
        routeEncoders.forEach(encoder -> encoder.addRoutes(node, routes));
        relayGroupsByFragmentId.forEach((fragmentId, groups) -> {
            if (groups.containsKey(node)) {
                routes.putRelayGroups(fragmentId, groups.get(node));
            }
        });
        return routes.build();
    }

    private boolean hasRoutes() {
        return !routeEncoders.isEmpty() || !relayGroupsByFragmentId.isEmpty();
    }

    private static FileTally addFiles(FileTally tally, TableScan scan, ScanSet files) {
        long digest = 0;
        for (FileCursor file = files.openCursor(); file.advance(); ) {
            digest += FileTally.computeDigest(scan.scanId(), file.getFileId(), file.getFirstRow());
        }
        return tally.add(new FileTally(files.getFileCount(), digest));
    }

    private ByteBuf encodeStart(StartRequest.Builder nodePart, Participant participant) {
        byte[] sharedPart =
                sharedPartsByFragmentIds.computeIfAbsent(participant.getFragmentIds(), this::encodeSharedPart);
        nodePart.addAllAssignedFragmentIds(participant.getFragmentIds());
        if (hasRoutes()) {
            nodePart.setRoutes(encodeRoutes(nodePart.getNodeIndex()));
        }
        participant.getFilesByScanId().forEach((scanId, assignedFiles) -> {
            List<ScanFile> files = assignedFiles.listFiles();
            ScanSpec.Builder scan = createScanSpec(scanId, files);
            if (participant.readsRemoteFiles()) {
                files.forEach(file -> scan.addReplicasBuilder().addAllWorkerNames(participant.getSourceNames(file)));
            }
            nodePart.addScans(scan);
        });
        return Unpooled.wrappedBuffer(sharedPart, nodePart.build().toByteArray());
    }

    /** Omits the plans, receivers and replicated files of all fragments but fragmentIds. */
    private byte[] encodeSharedPart(List<Integer> fragmentIds) {
        if (completeSharedPart == null) {
            completeSharedPart = createSharedPart();
        }
        StartRequest.Builder start = completeSharedPart.toBuilder().clearScans();
        Set<Integer> scanIds = new HashSet<>();
        for (FragmentSpec spec : completeSharedPart.getFragmentsList()) {
            if (fragmentIds.contains(spec.getFragmentId())) {
                scansByFragmentId.get(spec.getFragmentId()).forEach(scan -> scanIds.add(scan.scanId()));
            } else if (!spec.getPlan().isEmpty()) {
                start.setFragments(
                        spec.getFragmentId(), spec.toBuilder().clearPlan().clearReceivers());
            }
        }
        for (ScanSpec scan : completeSharedPart.getScansList()) {
            if (scanIds.contains(scan.getScanId())) {
                start.addScans(scan);
            }
        }
        return start.build().toByteArray();
    }

    private StartRequest createSharedPart() {
        EvaluationContext context = request.context();
        StartRequest.Builder start = StartRequest.newBuilder()
                .setAttemptId(attemptId)
                .setQueryId(queryId)
                .setZoneId(context.zone().getId())
                .setTransactionStartMicros(context.transactionStartMicros())
                .setStatementStartMicros(context.statementStartMicros())
                .setInstancesPerNode(request.options().instancesPerNode())
                .setWriteId(writeId)
                .setValidatesText(writesExternalValues())
                .addAllSuspectNames(suspectNames)
                .setResources(request.resources())
                .putAllAggregateKeys(request.cachedAggregates().keys())
                .setIsProfiled(request.options().isProfiled())
                .setNodeCount(schedule.participants().size());
        for (Fragment fragment : fragments) {
            List<Participant> nodes = schedule.nodesByFragmentId().get(fragment.id());
            FragmentSpec.Builder spec = start.addFragmentsBuilder()
                    .setFragmentId(fragment.id())
                    .setNodeCount(nodes.size())
                    .setWritesFiles(writeId != 0
                            && PlanTraversal.containsNode(fragment.root(), PlanNode.TableWrite.class::isInstance))
                    .setIsReplaceable(schedule.replaceableFragmentIds().contains(fragment.id()))
                    .setFileCount(fileTallies.get(fragment.id()).fileCount())
                    .setFileDigest(fileTallies.get(fragment.id()).digest());
            if (!nodes.equals(schedule.participants().subList(0, 1))) {
                spec.setPlan(PlanCodec.encodeFragment(fragment));
                for (Endpoint receiver : schedule.getReceivers(fragment.id())) {
                    spec.addReceivers(receiver.toSpec());
                }
            }
        }
        schedule.replicatedFiles().forEach((scanId, files) -> {
            ScanSpec.Builder scan = createScanSpec(
                    scanId, files.stream().map(ReplicatedFile::file).toList());
            files.forEach(entry -> scan.addReplicas(FileSpec.newBuilder().addAllWorkerNames(entry.workerNames())));
            start.addScans(scan);
        });
        return start.build();
    }

    private ScanSpec.Builder createScanSpec(int scanId, List<ScanFile> files) {
        ScanSpec.Builder scan =
                ScanSpec.newBuilder().setScanId(scanId).setTaggedFiles(ScanFileCodec.encodeFiles(files));
        int previousMappingId = -1;
        for (ScanFile file : files) {
            DeletionVector vector = file.deletionVector();
            if (vector != null && !scan.containsVectorReplicas(vector.file().replicaSetId())) {
                int setId = vector.file().replicaSetId();
                scan.putVectorReplicas(
                        setId,
                        FileSpec.newBuilder()
                                .addAllWorkerNames(listHolders(setId))
                                .build());
            }
            if (file.columnMappingId() != previousMappingId) {
                previousMappingId = file.columnMappingId();
                scan.putMappings(
                        file.columnMappingId(),
                        mappingSpecs.computeIfAbsent(
                                List.of(scanId, file.columnMappingId()), _ -> createMappingSpec(scanId, file)));
            }
        }
        return scan;
    }

    /** Keeps only the columns that the scan reads. */
    private MappingSpec createMappingSpec(int scanId, ScanFile file) {
        ColumnMapping mapping = getMapping(scanId, file);
        MappingSpec.Builder spec = MappingSpec.newBuilder();
        for (int columnId : Objects.requireNonNull(scansById.get(scanId)).listTableColumnIds()) {
            String name = mapping.findName(columnId);
            if (name != null) {
                spec.putNamesByColumnId(columnId, name);
            }
            String readOptions = mapping.findReadOptions(columnId);
            if (readOptions != null) {
                spec.putNamesByColumnId(ColumnMapping.getReadOptionsKey(columnId), readOptions);
            }
        }
        return spec.build();
    }

    private boolean writesExternalValues() {
        return writeId != 0
                && request.query().scans().stream()
                        .anyMatch(scan -> scan.table().isExternal());
    }

    private ColumnMapping getMapping(int scanId, ScanFile file) {
        return request.query().scans().get(scanId).table().getColumnMapping(file.columnMappingId());
    }

    private List<String> listHolders(int replicaSetId) {
        return request.snapshot().getReplicaSet(replicaSetId).workerNames();
    }
}
