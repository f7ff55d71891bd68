package io.nyala.storage.importing;

import io.nyala.common.LocalPaths;
import io.nyala.common.NyalaException;
import io.nyala.common.SqlState;
import io.nyala.health.WorkerInfo;
import io.nyala.health.WorkerState;
import io.nyala.metadata.MetadataSnapshot;
import io.nyala.metadata.WorkerLifecycle;
import io.nyala.metadata.file.ImportedFiles;
import io.nyala.metadata.format.Feature;
import io.nyala.parquet.footer.FileSchema;
import io.nyala.parquet.footer.FooterParser;
import io.nyala.parquet.footer.UnannotatedStrings;
import io.nyala.storage.proto.ImportEntry;
import io.nyala.storage.proto.LinkImportResponse;
import io.nyala.storage.proto.ListImportRequest;
import io.nyala.storage.proto.ListImportResponse;
import io.nyala.storage.transfer.ClusterServices;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files that the workers have under one path of their import directories. Its methods block.
 *
 * @param path normalized
 * @param hasSkippedWorker whether a stopped worker may have further files, or further replicas of these
 */
public record TreeListing(String path, Map<String, ListImportResponse> responsesByWorker, boolean hasSkippedWorker) {
    /** Throws if the tree has no files, unless options ask for new ones and the path exists. */
    static TreeListing listTree(ClusterServices services, ImportOptions options, ListImportRequest.Builder request) {
        String path = normalizePath(options.path());
        boolean includesFooters = request.getIncludesFooters();
        List<String> localNames = services.listWorkerNames();
        ListImportRequest firstRequest = request.setPath(path)
                .setWorkerNamesHash(hashNames(localNames))
                .setIncludesFooters(false)
                .setSkipsHiddenFiles(options.skipsHiddenFiles())
                .setReturnsStagedSources(options.returnsStagedSources())
                .build();
        Map<String, ListImportRequest> requests = new TreeMap<>();
        Map<String, ListImportResponse> responses = new TreeMap<>();
        Set<String> skippedNames = new TreeSet<>();
        // Without the health service, the local view may lack a worker that the peers know.
        Set<String> pendingNames = new TreeSet<>(localNames);
        while (!pendingNames.isEmpty()) {
            MetadataSnapshot snapshot = services.metadata().getSnapshot();
            Map<String, ListImportRequest> newRequests = new TreeMap<>();
            for (String name : pendingNames) {
                if (requests.containsKey(name) || snapshot.getWorkerLifecycle(name) == WorkerLifecycle.REMOVED) {
                    continue;
                }
                WorkerInfo worker = services.membership().getView().findWorker(name);
                if (options.skipsStoppedWorkers() && (worker == null || worker.state() == WorkerState.DEAD)) {
                    skippedNames.add(name);
                } else if (!skippedNames.contains(name)) {
                    newRequests.put(name, firstRequest);
                }
            }
            requests.putAll(newRequests);
            pendingNames.clear();
            requestListings(services, newRequests, options, skippedNames).forEach((name, response) -> {
                responses.put(name, response);
                pendingNames.addAll(response.getKnownWorkerNamesList());
            });
        }
        TreeListing listing = new TreeListing(path, responses, !skippedNames.isEmpty());
        if (!options.areAllFilesCurrent()) {
            TableFormats.checkHiveDirectories(
                    listing.streamEntries().map(ImportEntry::getPath),
                    responses.values().stream().flatMap(response -> response.getHiveBasePathsList().stream()));
            if (Feature.SUCCESS_MARKER_LISTINGS.isEnabledAt(
                    services.metadata().getSnapshot().getFeatureLevel())) {
                DeltaFileNames.checkTree(
                        listing.streamEntries().map(ImportEntry::getPath).distinct(),
                        responses.values().stream()
                                .flatMap(response -> response.getSuccessMarkerPathsList().stream())
                                .collect(Collectors.toSet())::contains);
            }
        }
        List<String> excludedPaths = listing.findExcludedPaths(options.skipsHiddenFiles());
        if (includesFooters) {
            requests.keySet().removeAll(skippedNames);
            // An excluded file may be unfinished, so footers are read only once those files are known.
            requests.replaceAll((_, first) -> first.toBuilder()
                    .setIncludesFooters(true)
                    .addAllExcludedPaths(excludedPaths)
                    .build());
            Map<String, ListImportResponse> footerResponses =
                    requestListings(services, requests, options, skippedNames);
            listing = new TreeListing(path, footerResponses, !skippedNames.isEmpty());
        }
        responses.values().stream()
                .flatMap(response -> response.getWarningsList().stream())
                .distinct()
                .forEach(options.coverage().warningSink());
        listing = excludedPaths.isEmpty() ? listing : listing.omitExcludedFiles();
        if (listing.hasSkippedWorker) {
            options.coverage()
                    .warningSink()
                    .accept("files that only the stopped workers " + skippedNames
                            + " have are not imported; run IMPORT NEW FILES when they are back");
        }

        boolean pathExists = listing.responsesByWorker.values().stream().anyMatch(ListImportResponse::getPathExists);
        if (listing.streamEntries().findAny().isEmpty() && !(pathExists && options.skippedFiles() != null)) {
            throw new NyalaException(
                    SqlState.UNDEFINED_FILE,
                    "path \"%s\" %s in the import directory of any running worker"
                            .formatted(path, pathExists ? "has no data files" : "does not exist"));
        }
        return listing;
    }

    static long hashNames(List<String> workerNames) {
        return SourceVersion.hashText(String.join("\0", workerNames));
    }

    /**
     * Lists the files that an import with options adds. Their checksums are deferred unless they decide which files those are, or
     * let the links of one inode share an inspection.
     */
    static TreeListing listImportedFiles(ClusterServices services, ImportOptions options) {
        ImportedFiles skippedFiles = options.skippedFiles();
        TreeListing listing = listTree(
                services,
                options,
                ListImportRequest.newBuilder()
                        .setIncludesDigests(true)
                        .setSavesChecksums(skippedFiles != null)
                        .setMayDeferChecksums(
                                skippedFiles == null && !options.isRecordOnly() && !options.keepsHardLinks()));
        return skippedFiles == null ? listing : listing.selectNewFiles(skippedFiles, options.isMove());
    }

    /** Reads only the footers of the files. */
    public static TreeDescription describeTree(ClusterServices services, ImportOptions options) {
        TreeListing listing = listTree(
                services,
                options,
                ListImportRequest.newBuilder().setSkipsChecksums(true).setIncludesFooters(true));
        SortedMap<String, FileSchema> schemasByPath = new TreeMap<>();
        listing.responsesByWorker
                .values()
                .forEach(response -> response.getFootersList()
                        .forEach(sample -> schemasByPath.put(
                                sample.getPath(),
                                UnannotatedStrings.inferSchema(FooterParser.readFooter(new FooterBytes(sample))))));
        return new TreeDescription(
                schemasByPath,
                listing.streamEntries()
                        .map(entry -> PartitionPath.extendToTableRoot(
                                entry.getPath(), entry.getPath().substring(listing.path.length())))
                        .distinct()
                        .sorted()
                        .toList());
    }

    /** Returns this listing with the checksums that its workers have deferred. */
    TreeListing addChecksums(Map<String, LinkImportResponse> linkResponses) {
        Map<String, ListImportResponse> responses = new TreeMap<>(responsesByWorker);
        responses.replaceAll((name, response) -> response.getDefersChecksums()
                ? ListImportResponse.newBuilder()
                        .addAllEntries(
                                linkResponses
                                        .getOrDefault(name, LinkImportResponse.getDefaultInstance())
                                        .getEntriesList()
                                        .stream()
                                        .sorted(Comparator.comparing(ImportEntry::getPath))
                                        .toList())
                        .build()
                : response);
        return new TreeListing(path, responses, hasSkippedWorker);
    }

    boolean hasChecksums() {
        return responsesByWorker.values().stream().noneMatch(ListImportResponse::getDefersChecksums);
    }

    /** Returns a file once for each worker that has it. */
    Stream<ImportEntry> streamEntries() {
        return responsesByWorker.values().stream().flatMap(response -> response.getEntriesList().stream());
    }

    /** The markers of a directory may be on other workers than its files. */
    private List<String> findExcludedPaths(boolean skipsHiddenFiles) {
        return new CommitMarkers(responsesByWorker.values().stream()
                        .flatMap(response -> response.getCommitMarkersList().stream())
                        .toList())
                .findExcludedPaths(streamEntries().map(ImportEntry::getPath), skipsHiddenFiles);
    }

    private TreeListing omitExcludedFiles() {
        Set<String> excludedPaths = Set.copyOf(findExcludedPaths(true));
        Map<String, ListImportResponse> responses = new TreeMap<>(responsesByWorker);
        responses.replaceAll((_, response) -> response.toBuilder()
                .clearEntries()
                .addAllEntries(response.getEntriesList().stream()
                        .filter(entry -> !excludedPaths.contains(entry.getPath()))
                        .toList())
                .build());
        return new TreeListing(path, responses, hasSkippedWorker);
    }

    /** @param isMove whether sources leave the tree, so that other content at a known path is a new file */
    private TreeListing selectNewFiles(ImportedFiles importedFiles, boolean isMove) {
        KnownSources knownSources = new KnownSources(importedFiles, streamEntries());
        Map<String, ListImportResponse> responses = new TreeMap<>();
        responsesByWorker.forEach((workerName, response) -> {
            ListImportResponse.Builder selection = ListImportResponse.newBuilder();
            for (ImportEntry file : response.getEntriesList()) {
                if (!knownSources.isContentKnown(file)) {
                    if (!isMove && knownSources.isPathKnown(file)) {
                        throw createChangedError(file.getPath(), workerName);
                    }
                    selection.addEntries(file);
                }
            }
            responses.put(workerName, selection.build());
        });
        return new TreeListing(path, responses, hasSkippedWorker);
    }

    /** Adds each worker of requests that the result lacks to skippedNames. */
    private static Map<String, ListImportResponse> requestListings(
            ClusterServices services,
            Map<String, ListImportRequest> requests,
            ImportOptions options,
            Set<String> skippedNames) {
        Map<String, ListImportResponse> responses = ImportRequests.sendRequests(
                services,
                ClusterServices.LIST_IMPORT_MESSAGE,
                requests,
                ListImportResponse.parser(),
                options.skipsStoppedWorkers());
        requests.keySet().stream().filter(name -> !responses.containsKey(name)).forEach(skippedNames::add);
        return responses;
    }

    private static NyalaException createChangedError(String filePath, String workerName) {
        return new NyalaException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "file \"%s\" on worker %s has changed since it was imported".formatted(filePath, workerName))
                .withHint(
                        "To add its rows to those that the table has from it, name the file itself in IMPORT FILES. Otherwise take it out of the tree.");
    }

    private static String normalizePath(String text) {
        Path path = text.indexOf(0) < 0 ? LocalPaths.parsePath(text).normalize() : null;
        if (path == null || path.isAbsolute() || path.startsWith("..")) {
            throw new NyalaException(
                            SqlState.INSUFFICIENT_PRIVILEGE, "path \"" + text + "\" is outside the import directory")
                    .withHint("Give a path relative to each worker's import directory, without \"..\".");
        }
        return path.toString();
    }
}
