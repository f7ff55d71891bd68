package io.nyala.storage.importing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.nyala.common.FileLookups;
import io.nyala.common.Futures;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.metadata.column.Column;
import io.nyala.parquet.ChannelInput;
import io.nyala.parquet.WideLoads;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.ForeignFooters;
import io.nyala.parquet.footer.UnannotatedStrings;
import io.nyala.rpc.Connection;
import io.nyala.storage.disk.StorageErrors;
import io.nyala.storage.importing.FileInspector.Inspection;
import io.nyala.storage.importing.SourceTree.SourceFile;
import io.nyala.storage.layout.WriteLayout;
import io.nyala.storage.local.Disk;
import io.nyala.storage.local.Inode;
import io.nyala.storage.local.LocalReplicas;
import io.nyala.storage.proto.Acknowledgement;
import io.nyala.storage.proto.ImportEntry;
import io.nyala.storage.proto.ImportLink;
import io.nyala.storage.proto.LinkImportRequest;
import io.nyala.storage.proto.LinkImportResponse;
import io.nyala.storage.proto.ListImportRequest;
import io.nyala.storage.proto.ListImportResponse;
import io.nyala.storage.proto.SampleFooter;
import io.nyala.storage.proto.TakeSourcesRequest;
import io.nyala.storage.transfer.ClusterServices;
import io.nyala.storage.transfer.ReplicaCopier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** One worker's part of IMPORT FILES: listing its tree, then copying or linking, and inspecting, the files that it is told to. */
public final class ImportServer {
    private static final int PARALLELISM = Runtime.getRuntime().availableProcessors();

    /** A copy with cp -p leaves Inode equal, so only checksum tells the contents apart. */
    private record InspectionKey(Inode inode, int checksum, WriteLayout layout, List<String> excludedNames) {}

    @FunctionalInterface
    private interface FileTask<T> {
        void run(T item, int index) throws IOException;
    }

    private final Path importDirectory;
    private final Path checksumDirectory;
    private final ClusterServices services;
    private final LocalReplicas replicas;
    private final SourceReplicator sources;
    private final MovedSources movedSources;
    private final Executor fileExecutor;

    private final Cache<InspectionKey, Inspection> inspections = Caffeine.newBuilder()
            .maximumSize(2048)
            .softValues()
            .executor(Runnable::run)
            .build();

    /** @param checksumDirectory holds a file of SourceChecksums per tree */
    public ImportServer(
            Path importDirectory,
            Path checksumDirectory,
            ClusterServices services,
            LocalReplicas replicas,
            ReplicaCopier copier,
            MovedSources movedSources,
            Executor fileExecutor) {
        this.checksumDirectory = checksumDirectory;
        sources = new SourceReplicator(importDirectory, replicas, copier, Clock.systemUTC());
        this.movedSources = movedSources;
        this.importDirectory = importDirectory;
        this.services = services;
        this.replicas = replicas;
        this.fileExecutor = fileExecutor;
    }

    public long getCachedBytes() {
        return sources.getCachedBytes();
    }

    public void registerHandlers(ExecutorService blockingExecutor) {
        services.transport().registerHandler(ClusterServices.LIST_IMPORT_MESSAGE, message -> {
            ListImportRequest request = message.parsePayload(ListImportRequest.parser());
            message.respondWhenComplete(
                    submitRequest(() -> listSettledTree(request, message.getConnection()), blockingExecutor));
        });
        services.transport().registerHandler(ClusterServices.LINK_IMPORT_MESSAGE, message -> {
            LinkImportRequest request = message.parsePayload(LinkImportRequest.parser());
            message.respondWhenComplete(
                    submitRequest(() -> linkFiles(request, message.getConnection()), blockingExecutor));
        });
        services.transport().registerHandler(ClusterServices.TAKE_SOURCES_MESSAGE, message -> {
            TakeSourcesRequest request = message.parsePayload(TakeSourcesRequest.parser());
            message.respondWhenComplete(
                    submitRequest(() -> takeSources(request, message.getConnection()), blockingExecutor));
        });
    }

    /** The shutdown of executor rejects or interrupts handler, which is reported as ADMIN_SHUTDOWN. */
    private static <T> CompletableFuture<T> submitRequest(Supplier<T> handler, ExecutorService executor) {
        return CompletableFuture.completedFuture(handler)
                .thenApplyAsync(Supplier::get, executor)
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(
                        executor.isShutdown()
                                ? new NyalaException(SqlState.ADMIN_SHUTDOWN, "the worker is stopping", error)
                                : error));
    }

    private ListImportResponse listSettledTree(ListImportRequest request, Connection client) {
        List<String> knownNames = services.listWorkerNames();
        try {
            List<String> warnings = new UnownedSources(importDirectory, services, movedSources).resolveSources(request);
            return movedSources.listSettledTree(request.getPath(), () -> listFiles(request, client)).toBuilder()
                    .addAllKnownWorkerNames(
                            TreeListing.hashNames(knownNames) == request.getWorkerNamesHash() ? List.of() : knownNames)
                    .addAllWarnings(warnings)
                    .addAllSuccessMarkerPaths(DeltaFileNames.listMarkerPaths(request.getPath() + "/").stream()
                            .filter(path -> !path.startsWith("/") && Files.exists(importDirectory.resolve(path)))
                            .toList())
                    .build();
        } catch (NyalaException e) {
            throw StorageErrors.addFileName(request.getPath(), e);
        }
    }

    private ListImportResponse listFiles(ListImportRequest request, Connection client) {
        String relativePath = request.getPath();
        try {

            Path requested = importDirectory.resolve(relativePath);
            if (!FileLookups.exists(requested)) {
                return inspectAncestors(requested, Path.of(relativePath));
            }
            Path root = requested.toRealPath();
            Path base = importDirectory.toRealPath();
            if (!root.startsWith(base)) {
                throw new NyalaException(SqlState.INSUFFICIENT_PRIVILEGE, "it leads out of the import directory");
            } else if (request.getIncludesFooters()
                    && PartitionPath.omitsAssignments(
                            Path.of(relativePath), base.relativize(root), FileLookups.isDirectory(root))) {
                throw new NyalaException(
                                SqlState.WRONG_OBJECT_TYPE,
                                "it is a symbolic link to \"%s\", so the table would lack the columns of those directories"
                                        .formatted(base.relativize(root)))
                        .withHint("Name that path instead.");
            }

            Function<Path, String> pathFormatter =
                    file -> SourceTree.formatPath(Path.of(relativePath).resolve(root.relativize(file)));
            SourceTree.Listing listing = Futures.awaitResult(CompletableFuture.supplyAsync(
                    () -> listTree(root, request.getSkipsHiddenFiles(), pathFormatter), fileExecutor));
            Set<String> excludedPaths = Set.copyOf(request.getExcludedPathsList());
            List<SourceFile> files = listing.files().stream()
                    .filter(file -> !isEmptyPart(file) && !excludedPaths.contains(pathFormatter.apply(file.path())))
                    .toList();
            SourceChecksums sourceChecksums = new SourceChecksums(Clock.systemUTC());
            Path cacheFile = checksumDirectory.resolve(SourceChecksums.getCacheFileName(relativePath));
            if (request.getSavesChecksums()) {
                sourceChecksums.loadChecksums(cacheFile);
            }
            ImportEntry[] entries = new ImportEntry[files.size()];
            runInParallel(files, client, (file, index) -> {
                SourceChecksums.Checksums content = request.getSkipsChecksums() || request.getMayDeferChecksums()
                        ? new SourceChecksums.Checksums(0, 0)
                        : sourceChecksums.getChecksums(file.path(), _ -> sources.hashSource(file));
                entries[index] = ImportEntry.newBuilder()
                        .setPath(pathFormatter.apply(file.path()))
                        .setSizeBytes(file.attributes().size())
                        .setChecksum(content.checksum())
                        .setDigest(request.getIncludesDigests() ? content.digest() : 0)
                        .build();
            });
            if (request.getSavesChecksums()) {
                sourceChecksums.saveChecksums(cacheFile);
            }
            return ListImportResponse.newBuilder()
                    .setPathExists(true)
                    .setDefersChecksums(request.getMayDeferChecksums())
                    .addAllEntries(List.of(entries))
                    .addAllCommitMarkers(listing.markers())
                    .addAllHiveBasePaths(listing.hiveBasePaths())
                    .addAllSuccessMarkerPaths(listing.successMarkerPaths())
                    .addAllFooters(
                            request.getIncludesFooters() ? sampleFooters(files, pathFormatter, client) : List.of())
                    .build();
        } catch (IOException e) {
            throw convertError(e);
        }
    }

    /** A Hive task without rows leaves an empty file, such as 000001_0. An empty *.parquet is truncated instead. */
    private static boolean isEmptyPart(SourceFile file) {
        return file.attributes().size() == 0 && !file.path().toString().matches("(?is).*\\.parq(uet)?");
    }

    /** Another worker may have requested, and this one the log of its table or the commit markers of its directory. */
    private ListImportResponse inspectAncestors(Path requested, Path relativePath) throws IOException {
        Path ancestor = requested.getParent();
        while (ancestor != null && !FileLookups.isDirectory(ancestor)) {
            ancestor = ancestor.getParent();
        }
        if (ancestor == null
                || !FileLookups.exists(importDirectory)
                || !ancestor.toRealPath().startsWith(importDirectory.toRealPath())) {
            return ListImportResponse.getDefaultInstance();
        }
        TableFormats.checkAncestors(ancestor);
        if (!ancestor.equals(requested.getParent())) {
            return ListImportResponse.getDefaultInstance();
        }
        return ListImportResponse.newBuilder()
                .addAllCommitMarkers(CommitMarkers.readSiblingMarkers(requested, relativePath))
                .build();
    }

    /** Returns the footer of the first file with each distinct schema. */
    private List<SampleFooter> sampleFooters(
            List<SourceFile> files, Function<Path, String> pathFormatter, Connection client) throws IOException {
        Map<FileSchema, Integer> firstIndexes = new ConcurrentHashMap<>();
        runInParallel(files, client, (file, index) -> {
            try (ChannelInput input = new ChannelInput(file.path())) {
                firstIndexes.merge(UnannotatedStrings.inferSchema(ForeignFooters.readFooter(input)), index, Math::min);
            } catch (NyalaException e) {
                throw StorageErrors.addFileName(pathFormatter.apply(file.path()), e);
            }
        });
        List<SampleFooter> footers = new ArrayList<>();
        for (int index : firstIndexes.values()) {
            try (ChannelInput input = new ChannelInput(files.get(index).path())) {
                footers.add(FooterBytes.readSample(
                        pathFormatter.apply(files.get(index).path()), input));
            }
        }
        return footers;
    }

    private static SourceTree.Listing listTree(
            Path root, boolean skipsHiddenFiles, Function<Path, String> pathFormatter) {
        try {
            return SourceTree.walkTree(root, Set.of(), skipsHiddenFiles, pathFormatter);
        } catch (IOException e) {
            throw convertError(e);
        }
    }

    private LinkImportResponse linkFiles(LinkImportRequest request, Connection client) {
        sources.forgetWrites(services.metadata().getSnapshot()::isWriteClosed);
        WriteLayout layout = ImportMessages.decodeLayout(request);

        ImportMessages.ResponseBuilder response = new ImportMessages.ResponseBuilder();

        try {
            List<Disk> disks = ImportPlacement.chooseDisks(
                    request.getLinksList(), replicas.getDisks(), layout.getPlacementGroup());
            long fileBytes = WideLoads.estimateBytes(layout.columns().stream().map(Column::type));
            runInParallel(request.getLinksList(), fileBytes, client, (link, index) -> {
                try {
                    ImportEntry entry = sources.storeSource(link, request, disks.get(index));
                    if (request.getDefersChecksums()) {
                        response.addEntry(entry);
                    }
                    if (link.getShouldInspect()) {
                        InspectionKey key = new InspectionKey(
                                Inode.readFrom(replicas.getPath(link.getFileId())),
                                entry.getChecksum(),
                                layout,
                                request.getExcludedNamesList());
                        Inspection inspection =
                                inspectFile(replicas.getPath(link.getFileId()), key, request.getKeepsHardLinks());
                        if (request.getRefusesTableFormats()) {
                            TableFormats.checkDataFile(link.getEntry().getPath(), inspection.origin());
                        }
                        response.addFile(link, inspection);
                    }
                } catch (NoSuchFileException _) {
                    throw StorageErrors.addFileName(link.getEntry().getPath(), MovedSources.createConflictError());
                } catch (IOException | NyalaException e) {
                    throw StorageErrors.addFileName(link.getEntry().getPath(), e);
                }
            });
            runInParallel(request.getSurplusEntriesList(), client, (entry, _) -> {
                try {
                    response.addEntry(sources.hashEntry(entry));
                } catch (NyalaException e) {
                    throw StorageErrors.addFileName(entry.getPath(), e);
                }
            });
            replicas.syncDirectories(request.getLinksList().stream().mapToLong(ImportLink::getFileId));
            return response.build();
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    private Acknowledgement takeSources(TakeSourcesRequest request, Connection client) {
        try {
            List<ImportEntry> entries = request.getEntriesList();
            movedSources.takeSources(
                    request.getWriteId(),
                    request.getPath(),
                    entries.stream().map(ImportEntry::getPath).toList(),
                    taker -> runInParallel(entries, client, (entry, index) -> {
                        try {
                            sources.takeSource(request, index, taker);
                        } catch (IOException | NyalaException e) {
                            throw StorageErrors.addFileName(entry.getPath(), e);
                        }
                    }));
            sources.forgetWrites(writeId -> writeId == request.getWriteId());
            return Acknowledgement.getDefaultInstance();
        } catch (IOException e) {
            throw StorageErrors.createWriteError(e);
        }
    }

    /** @param isImmutable whether the user has promised not to write to the inode, so that its links share one inspection */
    private Inspection inspectFile(Path path, InspectionKey key, boolean isImmutable) throws IOException {
        Inspection inspection = isImmutable ? inspections.getIfPresent(key) : null;
        if (inspection == null) {
            try (ChannelInput input = new ChannelInput(path)) {
                inspection = FileInspector.inspectFile(input, key.layout, key.excludedNames);
            }
            if (isImmutable) {
                inspections.put(key, inspection);
            }
        }
        return inspection;
    }

    private <T> void runInParallel(List<T> items, Connection client, FileTask<T> task) {
        runInParallel(items, 0, client, task);
    }

    /**
     * Submits a few short tasks at a time, so that other writes share the executor, and stops at the first error.
     *
     * @param taskBytes what each task needs of WideLoads
     */
    private <T> void runInParallel(List<T> items, long taskBytes, Connection client, FileTask<T> task) {
        int sliceSize = Math.clamp(items.size() / (8 * PARALLELISM), 1, 32);
        IntStream.range(0, Math.ceilDiv(items.size(), sliceSize))
                .boxed()
                .gather(Gatherers.mapConcurrent(PARALLELISM, slice -> {
                    int endIndex = Math.min(items.size(), (slice + 1) * sliceSize);
                    Runnable sliceTask = () -> runSlice(items, slice * sliceSize, endIndex, client, task);
                    try (WideLoads.Permit _ = WideLoads.acquirePermit(taskBytes, () -> checkOpen(client))) {
                        Futures.awaitResult(CompletableFuture.runAsync(sliceTask, fileExecutor));
                    }
                    return slice;
                }))
                .forEach(_ -> {});
    }

    private static <T> void runSlice(List<T> items, int firstIndex, int endIndex, Connection client, FileTask<T> task) {
        try {
            for (int index = firstIndex; index < endIndex; index++) {
                checkOpen(client);
                task.run(items.get(index), index);
            }
        } catch (IOException e) {
            throw convertError(e);
        }
    }

    private static void checkOpen(Connection client) {
        if (!client.isOpen()) {
            throw new NyalaException(SqlState.QUERY_CANCELED, "the coordinator of the import has gone");
        }
    }

    private static NyalaException convertError(IOException error) {
        return error instanceof NoSuchFileException missing
                ? StorageErrors.addFileName(missing.getFile(), MovedSources.createConflictError())
                : new NyalaException(SqlState.IO_ERROR, error.toString(), error);
    }
}
