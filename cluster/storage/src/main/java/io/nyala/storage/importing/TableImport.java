package io.nyala.storage.importing;

import com.google.protobuf.ByteString;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.Change;
import io.nyala.metadata.codec.FileCodec;
import io.nyala.metadata.column.Column;
import io.nyala.metadata.column.ColumnMapping;
import io.nyala.metadata.file.FileAttributes;
import io.nyala.metadata.file.FileIds;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.file.NewFile;
import io.nyala.metadata.relation.TableMetadata;
import io.nyala.metadata.statistics.WriteStatistics;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.PartitionPath.ValueParser;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.local.FileIdentity;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.ImportEntry;
import io.nyala.storage.proto.ImportLink;
import io.nyala.storage.proto.InspectedFile;
import io.nyala.storage.proto.LinkImportRequest;
import io.nyala.storage.proto.LinkImportResponse;
import io.nyala.storage.proto.ListImportResponse;
import io.nyala.storage.proto.TakeSourcesRequest;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.FileReplicator;
import io.nyala.storage.transfer.ReplicaPlacement;
import io.nyala.vector.codec.ValueCodec;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Coordinates one IMPORT FILES: every worker lists its tree; equal paths become one file; its holders copy or link it and one
 * of them inspects it; other workers copy the files that have too few holders.
 */
public final class TableImport {
    private static final int COPY_BATCH_FILE_COUNT = 64;
    private static final int MAX_CONCURRENT_BATCHES = 64;

    /** A file of the tree, with the workers that have it. */
    private record Candidate(ImportEntry entry, List<String> holderNames) {}

    private record Content(long sizeBytes, int checksum) {
        Content(ImportEntry entry) {
            this(entry.getSizeBytes(), entry.getChecksum());
        }
    }

    private final ClusterServices services;
    private final FileReplicator replicator;
    private final TableMetadata table;
    private final long writeId;
    private final ValueParser parser;
    private final int minimumCount;

    public TableImport(
            ClusterServices services,
            FileReplicator replicator,
            TableMetadata table,
            long writeId,
            ValueParser parser) {
        this.services = services;
        this.replicator = replicator;
        this.table = table;
        this.writeId = writeId;
        this.parser = parser;
        minimumCount = services.createPlacement().getMinimumCount();
    }

    /** Blocks until every file is durable on enough workers. */
    public ImportResult importFiles(ImportOptions options) {
        TreeListing listing = TreeListing.listImportedFiles(services, options);
        String path = listing.path();
        ColumnCoverage coverage = options.coverage();
        List<Candidate> candidates =
                limitHolders(mergeListings(listing), listing.responsesByWorker().keySet());
        if (options.isRecordOnly()) {
            return new ImportResult(
                    new Change.AddFiles(table.getId(), List.of(), WriteStatistics.EMPTY),
                    recordSources(candidates, null));
        }
        List<Map<Column, Object>> pathValues = candidates.stream()
                .map(candidate -> parsePathValues(path, candidate.entry.getPath(), coverage))
                .toList();
        Map<String, LinkImportResponse> responses = ImportRequests.sendRequests(
                services,
                ClusterServices.LINK_IMPORT_MESSAGE,
                createLinkRequests(listing, candidates, options),
                LinkImportResponse.parser());
        if (!listing.hasChecksums()) {
            listing = listing.addChecksums(responses);
            Iterator<Candidate> completedCandidates = mergeListings(listing).iterator();
            candidates = candidates.stream()
                    .map(candidate -> new Candidate(completedCandidates.next().entry, candidate.holderNames))
                    .toList();
        }
        List<NewFile> files = new ArrayList<>();
        WriteStatistics statistics = WriteStatistics.EMPTY;
        for (LinkImportResponse response : responses.values()) {
            response.getWarningsList().forEach(coverage.warningSink());
            statistics = statistics.mergeStatistics(FileCodec.decodeStatistics(response.getStatistics()));
            List<ColumnMapping> mappings = response.getMappingsList().stream()
                    .map(mapping -> new ColumnMapping(mapping.getNamesByColumnIdMap()))
                    .toList();
            Iterator<FileAttributes> attributes =
                    FileCodec.decodeAttributes(response.getFileAttributes()).iterator();
            for (InspectedFile file : response.getFilesList()) {
                FileAttributes bounds = attributes.next();
                int index = (int) (file.getFileId() % FileIds.SEQUENCE_LIMIT);
                ImportEntry entry = candidates.get(index).entry;
                if (file.getRowCount() > 0) {
                    files.add(new NewFile(
                            file.getFileId(),
                            entry.getSizeBytes(),
                            file.getRowCount(),
                            entry.getChecksum(),
                            candidates.get(index).holderNames,
                            mappings.get(file.getMappingIndex()),
                            getPartitionValues(entry.getPath(), pathValues.get(index), file),
                            bounds));
                }
            }
        }
        List<NewFile> replicatedFiles = addMissingReplicas(files);

        List<Change.RecordImport> records = new ArrayList<>();
        if (options.isMove() && !files.isEmpty()) {
            takeSources(path, listing.responsesByWorker(), options.keepsHardLinks());
            ByteString entry = ImportedFiles.encodeEntries(List.of(new ImportedFiles.Entry(0, writeId)));
            records.add(new Change.RecordImport(ImportedFiles.MOVED_WRITES_ID, entry, false));
        }
        ImportedFiles skippedFiles = options.skippedFiles();
        // No later listing finds a source that was taken from every worker.
        if (!options.isMove() || skippedFiles != null || listing.hasSkippedWorker()) {
            records.addAll(recordSources(candidates, skippedFiles));
        }
        return new ImportResult(new Change.AddFiles(table.getId(), replicatedFiles, statistics), records);
    }

    /** @param skippedFiles null unless the commit must fail if another import records one of candidates first */
    private List<Change.RecordImport> recordSources(List<Candidate> candidates, @Nullable ImportedFiles skippedFiles) {
        boolean isNewOnly = skippedFiles != null;
        KnownSources knownSources = new KnownSources(
                Objects.requireNonNullElse(skippedFiles, ImportedFiles.EMPTY),
                candidates.stream().map(Candidate::entry));
        List<ImportedFiles.Entry> sources = candidates.stream()
                .flatMap(candidate -> knownSources.listUnknownEntries(candidate.entry).stream())
                .toList();
        return sources.isEmpty()
                ? List.of()
                : List.of(new Change.RecordImport(table.getId(), ImportedFiles.encodeEntries(sources), isNewOnly));
    }

    /** One worker goes first, so that of two concurrent statements with the same tree only one fails. */
    private void takeSources(String path, Map<String, ListImportResponse> listings, boolean keepsHardLinks) {
        NavigableMap<String, TakeSourcesRequest> requests = new TreeMap<>();
        listings.forEach((workerName, listing) -> {
            if (listing.getEntriesCount() > 0) {
                requests.put(
                        workerName,
                        TakeSourcesRequest.newBuilder()
                                .setWriteId(writeId)
                                .setPath(path)
                                .addAllEntries(listing.getEntriesList())
                                .setKeepsHardLinks(keepsHardLinks)
                                .build());
            }
        });
        String firstName = requests.firstKey();
        for (Map<String, TakeSourcesRequest> step :
                List.of(requests.headMap(firstName, true), requests.tailMap(firstName, false))) {
            ImportRequests.sendRequests(services, ClusterServices.TAKE_SOURCES_MESSAGE, step, Acknowledgement.parser());
        }
    }

    /** Returns the files in path order. Throws if the workers' files of one path differ, as far as listing shows that. */
    private static List<Candidate> mergeListings(TreeListing listing) {
        Map<String, Candidate> candidates = new TreeMap<>();
        boolean hasChecksums = listing.hasChecksums();
        listing.responsesByWorker()
                .forEach((workerName, response) -> response.getEntriesList()
                        .forEach(entry -> addHolder(
                                candidates,
                                hasChecksums
                                        ? entry
                                        : entry.toBuilder()
                                                .clearChecksum()
                                                .clearDigest()
                                                .build(),
                                workerName)));
        return List.copyOf(candidates.values());
    }

    private static void addHolder(Map<String, Candidate> candidates, ImportEntry entry, String workerName) {
        Candidate candidate =
                candidates.computeIfAbsent(entry.getPath(), _ -> new Candidate(entry, new ArrayList<>(3)));
        if (!hasEqualContent(candidate.entry, entry)) {
            throw new NyalaException(
                            SqlState.DATA_EXCEPTION,
                            "file \"%s\" differs between workers %s and %s"
                                    .formatted(entry.getPath(), candidate.holderNames.getFirst(), workerName))
                    .withHint("Files with the same path count as replicas. Give different files different names.");
        } else if (candidates.size() > SourceTree.MAX_FILE_COUNT) {
            throw new NyalaException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "one import cannot add more than " + SourceTree.MAX_FILE_COUNT + " files");
        }
        candidate.holderNames.add(workerName);
    }

    private static boolean hasEqualContent(ImportEntry left, ImportEntry right) {
        return new Content(left).equals(new Content(right))
                && (left.getDigest() == right.getDigest() || left.getDigest() == 0 || right.getDigest() == 0);
    }

    /** If more workers than needed have a file, as with a shared mount, spreads the files over them. */
    private List<Candidate> limitHolders(List<Candidate> candidates, Set<String> workerNames) {
        ReplicaPlacement placement = services.createPlacement();
        for (int index = 0; index < candidates.size(); index++) {
            List<String> holderNames = candidates.get(index).holderNames;
            if (holderNames.size() > placement.getTargetCount()) {
                Set<String> otherNames = new HashSet<>(workerNames);
                holderNames.forEach(otherNames::remove);
                List<String> chosenNames = placement.chooseWorkers(writeId + index, List.of(), otherNames);
                holderNames.retainAll(chosenNames.isEmpty() ? List.of(holderNames.getFirst()) : chosenNames);
            }
        }
        return candidates;
    }

    /** The user may overwrite a source in place, and with it every hard link to it. Unless isMove, each holder copies it. */
    private Map<String, LinkImportRequest> createLinkRequests(
            TreeListing listing, List<Candidate> candidates, ImportOptions options) {
        boolean isRootFile =
                candidates.size() == 1 && candidates.getFirst().entry.getPath().equals(listing.path());
        Map<Content, Integer> countsByContent = new HashMap<>();
        candidates.forEach(candidate -> countsByContent.merge(new Content(candidate.entry), 1, Integer::sum));
        LinkImportRequest template = ImportMessages.encodeLayout(WriteLayout.of(table)).toBuilder()
                .addAllExcludedNames(options.coverage().excludedNames())
                .setIsMove(options.isMove())
                .setRefusesTableFormats(!options.areAllFilesCurrent() && !isRootFile)
                .setKeepsHardLinks(options.keepsHardLinks())
                .build();
        boolean hasChecksums = listing.hasChecksums();
        Map<String, Integer> indexesByPath = new HashMap<>();
        int[] weights = new int[candidates.size()];
        for (int index = 0; index < candidates.size(); index++) {
            ImportEntry entry = candidates.get(index).entry;
            indexesByPath.put(entry.getPath(), index);
            weights[index] =
                    hasChecksums ? Objects.requireNonNullElse(countsByContent.remove(new Content(entry)), 0) : 1;
        }
        Map<String, LinkImportRequest> requests = new HashMap<>();
        listing.responsesByWorker().forEach((workerName, response) -> {
            LinkImportRequest.Builder request = template.toBuilder().setDefersChecksums(response.getDefersChecksums());
            for (ImportEntry entry : response.getEntriesList()) {
                int index = Objects.requireNonNull(indexesByPath.get(entry.getPath()));
                List<String> holderNames = candidates.get(index).holderNames;
                String inspectorName = holderNames.get(
                        Math.floorMod(hasChecksums ? entry.getChecksum() : HashCommon.mix(index), holderNames.size()));
                if (holderNames.contains(workerName)) {
                    request.addLinks(ImportLink.newBuilder()
                            .setEntry(entry)
                            .setFileId(FileIds.createFileId(writeId, index))
                            .setShouldInspect(workerName.equals(inspectorName))
                            .setShouldCopy(!options.isMove())
                            .setStatisticsWeight(weights[index]));
                } else if (response.getDefersChecksums()) {
                    request.addSurplusEntries(entry);
                }
            }
            if (request.getLinksCount() + request.getSurplusEntriesCount() > 0) {
                requests.put(workerName, request.build());
            }
        });
        return requests;
    }

    private Map<Column, Object> parsePathValues(String rootPath, String path, ColumnCoverage coverage) {
        try {
            PartitionPath.checkNames(path.substring(rootPath.length()), table.getColumns(), coverage);
            Map<Column, Object> values = PartitionPath.parseValues(
                    PartitionPath.parseAssignments(path), table.getColumns(), coverage, parser);
            for (Column column : values.keySet()) {
                if (!table.getPartitionKey().contains(column)) {
                    throw new NyalaException(
                            SqlState.INVALID_COLUMN_REFERENCE,
                            "its directory sets column \"" + column.name() + "\", which is not in the partition key");
                }
            }
            return values;
        } catch (NyalaException e) {
            throw StorageErrors.addFileName(path, e);
        }
    }

    private List<Object> getPartitionValues(String path, Map<Column, Object> pathValues, InspectedFile file) {
        List<Object> values = new ArrayList<>(table.getPartitionKey().size());
        for (Column column : table.getPartitionKey()) {
            ByteString stored = file.getKeyValuesByColumnIdMap().get(column.id());
            Object value = stored == null ? pathValues.get(column) : ValueCodec.decodeValue(stored);
            boolean isInPath = pathValues.containsKey(column);
            if (isInPath ? !PartitionPath.matchesValue(pathValues.get(column), value) : stored == null) {
                String problem =
                        isInPath ? "its directory and its rows disagree on" : "neither its directory nor its rows set";
                throw new NyalaException(
                        SqlState.DATA_EXCEPTION,
                        "file \"%s\": %s partition key column \"%s\"".formatted(path, problem, column.name()));
            }
            values.add(value);
        }
        return values;
    }

    private List<NewFile> addMissingReplicas(List<NewFile> files) {
        int targetCount = Math.max(minimumCount, services.createPlacement().getTargetCount());
        Map<Boolean, List<NewFile>> filesByCompleteness = files.stream()
                .collect(Collectors.partitioningBy(file -> file.workerNames().size() >= targetCount));
        List<NewFile> result = new ArrayList<>(filesByCompleteness.getOrDefault(true, List.of()));
        List<List<NewFile>> batches = filesByCompleteness.getOrDefault(false, List.of()).stream()
                .collect(Collectors.groupingBy(NewFile::workerNames))
                .values()
                .stream()
                .flatMap(group -> group.stream().gather(Gatherers.windowFixed(COPY_BATCH_FILE_COUNT)))
                .collect(Collectors.toCollection(ArrayList::new));
        // Neighbouring batches have the same source and targets.
        Collections.shuffle(batches);
        batches.stream()
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_BATCHES, this::copyFiles))
                .forEach(result::addAll);
        return result;
    }

    private List<NewFile> copyFiles(List<NewFile> files) {
        List<FileIdentity> identities = files.stream()
                .map(file -> new FileIdentity(file.fileId(), file.sizeBytes(), file.checksum()))
                .toList();
        List<String> holderNames = replicator.completeReplicas(
                identities,
                files.getFirst().workerNames(),
                WriteLayout.of(table).getPlacementGroup());
        if (holderNames.size() < minimumCount) {
            throw new NyalaException(SqlState.SERIALIZATION_FAILURE, "a worker was removed during the import");
        }
        return files.stream()
                .map(file -> new NewFile(
                        file.fileId(),
                        file.sizeBytes(),
                        file.rowCount(),
                        file.checksum(),
                        holderNames,
                        file.columnMapping(),
                        file.partitionValues(),
                        file.attributes()))
                .toList();
    }
}
